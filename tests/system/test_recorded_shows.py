"""The shows that each release recorded with record_fixture.py keep their meaning."""

import json
import shutil
import tarfile
from contextlib import closing
from pathlib import Path

import pytest

from harness.cluster import run_cuelock
from harness.protocols import ControlledCluster

ARCHIVES = sorted(Path(__file__).with_name("fixtures").glob("shows/*.tar.xz"))


def parse_lines(text):
    return [json.loads(line) for line in text.splitlines()]


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def cluster(request, cluster_directory):
    with closing(ControlledCluster(cluster_directory, 2, voter_count=1)) as cluster:
        with tarfile.open(request.param) as archive:
            archive.extractall(cluster_directory)
        nodes = json.loads(run_cuelock("nodes", cluster_directory, "--json").stdout)
        cluster.nodes = {node["name"]: node for node in nodes}
        for node in nodes:
            if "marker_path" in node:
                marker_path = cluster_directory / f"expected/{node['name']}.marker"
                shutil.copyfile(marker_path, node["marker_path"])
        yield cluster


def read_expected(cluster, name):
    return (cluster.directory / "expected" / name).read_text()


def test_recorded_show_verifies_and_continues(cluster):
    directory = cluster.directory
    expected_cues = parse_lines(read_expected(cluster, "cues.jsonl"))
    cues = parse_lines(run_cuelock("export", "cues", directory, "--transport").stdout)
    assert cues == expected_cues
    assert run_cuelock("export", "frames", directory).stdout == read_expected(cluster, "frames.csv")
    run_cuelock("verify", directory)

    cluster.start_nodes(cluster.nodes)
    cluster.wait_for_redundancy()
    expected_status = json.loads(read_expected(cluster, "status.json"))
    cluster.wait_for_status(
        lambda status: all(
            status[key] == expected_status[key] for key in ("media_version", "muted")
        )
        and status["show"]["name"] == "Fixture",
        "the recorded state",
        "voter-0",
    )
    assert cluster.run_command("show", "export").stdout == read_expected(cluster, "show.toml")
    for exchange in json.loads(read_expected(cluster, "requests.json")):
        body = json.dumps(exchange["body"])
        _, reply = cluster.send_http_request("voter-0", "POST", exchange["path"], body)
        assert reply | {"message": ""} == exchange["reply"] | {"message": ""}
    # The players continue the recorded layers, and `verify` recomputes their frames.
    assert cluster.finish_show("--transport") == expected_cues
