"""Replacements that the deployment manual's example does not make."""

import json
import shutil
import signal
import subprocess
from contextlib import ExitStack

from harness.cluster import BINARY, run_cuelock
from harness.waiting import wait_until


def test_spares_replace_the_sink_and_repair_their_media(cluster_directory):
    def run_command(*arguments, **options):
        return run_cuelock(*arguments, "--cluster", cluster_directory, **options).stdout

    options = ["--surfaces", 1, "--voters", 3, "--assets", 1, "--spares", 2]
    run_cuelock("init", cluster_directory, *options)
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
        assert "spare-0: lacks files" in run_command("preflight", expected_status=1)

        run_command("replace", "surface-0-a", "--with", "spare-0")
        wait_until(
            lambda: media_path.exists() and media_path.read_bytes() == expected_bytes, "the repair"
        )

        run_command("replace", "sink", "--with", "spare-1", expected_status=1)
        processes["sink"].send_signal(signal.SIGKILL)
        shutil.rmtree(cluster_directory / "data/sink")
        wait_until(lambda: "sink_unreachable" in get_status_text(cluster_directory), "the alarm")
        run_command("replace", "sink", "--with", "spare-1")
        run_command("status", "--wait", "redundant")
        run_command("collect", cluster_directory / "copy")
    run_cuelock("verify", cluster_directory / "copy")


def get_status_text(directory):
    command = [BINARY, "status", "--json", "--cluster", directory]
    return subprocess.run(command, capture_output=True, text=True).stdout
