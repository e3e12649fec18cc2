"""Operator commands and files that several tests use."""

import json
import subprocess

from .cluster import BINARY, run_cuelock
from .waiting import wait_until


def stage_assets(directory, names, verb="stage"):
    source_directory = directory.with_name("source-" + "-".join(names))
    source_directory.mkdir()
    for name in names:
        (source_directory / f"{name}.mov").write_text(name)
    rows = "".join(f"{name}.mov,60,60\n" for name in names)
    (source_directory / "assets.csv").write_text("file,frames,fps\n" + rows)
    result = run_cuelock("media", verb, source_directory, "--cluster", directory, "--json")
    return json.loads(result.stdout)["version"]


def run_request(cluster, *arguments):
    """Returns the first reply that no host stall can have caused."""

    def get_reply():
        command = [BINARY, *arguments, "--json", "--cluster", cluster.directory]
        reply = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)
        is_transient = reply.get("reason") in ("surface_dark", "too_late", "no_quorum")
        return reply["status"] != "unconfirmed" and not is_transient and reply

    return wait_until(get_reply, f"a reply to {arguments}")


def start_nodes(cluster, names):
    cluster.start_nodes(names)
    cluster.run_command("status", "--wait", "ready")


def request_activation(cluster, version):
    body = json.dumps({"request_id": "activation", "media_version": version})
    return cluster.send_http_request("voter-0", "POST", "/v1/media", body)[1]


def create_certificate(directory, stem, hosts):
    names = ",".join(f"IP:{host}" for host in hosts)
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=cuelock "
        f"-addext subjectAltName={names} -keyout {stem}.key -out {stem}.crt"
    )
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    return str(directory / f"{stem}.crt")
