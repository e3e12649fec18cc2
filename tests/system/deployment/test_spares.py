"""Replacements that the deployment manual's example does not make."""

import json
import os
import re
import shutil
import signal
import subprocess
from contextlib import ExitStack

from harness.cluster import BINARY, run_cuelock
from harness.manual import list_blocks
from harness.waiting import wait_until


def test_spares_replace_the_sink_and_repair_their_media(cluster_directory):
    def run_command(*arguments, **options):
        return run_cuelock(*arguments, "--cluster", cluster_directory, **options).stdout

    def run_script(script):
        environment = {
            "PATH": f"{BINARY.parent}:{os.defpath}",
            "CUELOCK_CLUSTER": cluster_directory,
        }
        subprocess.run(["bash", "-ec", script], cwd=cluster_directory, env=environment, check=True)

    def get_error(*arguments):
        return run_cuelock(*arguments, "--cluster", cluster_directory, expected_status=1).stderr

    options = ["--surfaces", 1, "--voters", 3, "--sinks", 1, "--assets", 1, "--spares", 2]
    run_cuelock("init", cluster_directory, *options)
    with (cluster_directory / "cluster.toml").open("a") as file:
        file.write('\n[tls]\ncertificate = "tls.crt"\nkey = "tls.key"\n')
    (certificate_block,) = list_blocks("TLS", page="http.md")
    run_script(certificate_block + "mkdir valid; cp -p tls.* valid")
    nodes = json.loads(run_cuelock("nodes", cluster_directory, "--json").stdout)
    media_path = cluster_directory / "media/spare-0/asset-0.media"
    expected_bytes = media_path.read_bytes()
    media_path.unlink()
    with ExitStack() as stack:
        processes = {}
        for name in [node["name"] for node in nodes] + ["spare-0", "spare-1"]:
            process = subprocess.Popen([BINARY, "node", cluster_directory, name])
            processes[name] = stack.enter_context(process)
            stack.callback(process.kill)
        run_command("status", "--wait", "redundant")
        run_command("go")

        run_script("rm tls.key")
        assert "cannot use tls.key" in get_error("replace", "voter-0", "--with", "spare-1")
        run_script(certificate_block.replace("Spare", "none").replace("-days 365", "-days 29"))
        assert "IP address mismatch" in get_error("replace", "voter-0", "--with", "spare-1")
        output = run_command("preflight", expected_status=1)
        assert re.search(r"spare-1: tls.certificate .* IP address mismatch", output)
        assert "voter-0, voter-1, voter-2, sink: tls.certificate expires within 30 days" in output
        assert "serves its current certificate" in output
        run_script("cp -p valid/* .")
        output = run_command("preflight", expected_status=1)
        assert re.search("tls +passed", output) and "spare-0: lacks files" in output

        run_command("replace", "surface-0-a", "--with", "spare-0")
        wait_until(
            lambda: media_path.exists() and media_path.read_bytes() == expected_bytes, "the repair"
        )

        run_command("replace", "sink", "--with", "spare-1", expected_status=1)
        processes["sink"].send_signal(signal.SIGKILL)
        (cluster_directory / "data/sink/frames").rename(cluster_directory / "old-frames")
        shutil.rmtree(cluster_directory / "data/sink")
        wait_until(lambda: "sink_unreachable" in get_status_text(cluster_directory), "the alarm")
        run_command("replace", "sink", "--with", "spare-1")
        run_command("status", "--wait", "redundant")
        assert "sink was replaced" in run_command("collect", cluster_directory / "tonight")
        shutil.copytree(cluster_directory / "old-frames", cluster_directory / "data/sink/frames")
        processes["sink"] = stack.enter_context(
            subprocess.Popen([BINARY, "node", cluster_directory, "sink"])
        )
        stack.callback(processes["sink"].kill)

        def collect_from_former_host():
            shutil.rmtree(cluster_directory / "later", ignore_errors=True)
            return "sink on its own host" in run_command("collect", cluster_directory / "later")

        wait_until(collect_from_former_host, "the frame logs of the former host")
        processes["surface-0-b"].kill()
        processes["surface-0-b"].wait()
        assert "not running" in get_error("restart", "surface-0-b")

    def verify_copy(name="tonight"):
        report = json.loads(run_cuelock("verify", cluster_directory / name, "--json").stdout)
        return report["incomplete"], report["cues"]["observed_count"], len(report["ticks"]["gaps"])

    assert verify_copy() == (True, 0, 0)
    run_script(*list_blocks("Add the logs of a replaced sink"))
    assert verify_copy() == verify_copy("later") == (False, 1, 1)


def get_status_text(directory):
    command = [BINARY, "status", "--json", "--cluster", directory]
    return subprocess.run(command, capture_output=True, text=True).stdout
