"""The shows that each release recorded with record_fixture.py keep their meaning."""

import json
import shutil
import tarfile
from contextlib import closing
from pathlib import Path

import pytest

from harness.cluster import run_cuelock
from harness.protocols import ControlledCluster, remove_base_revision
from harness.recording import add_sink_column

SHOWS_DIRECTORY = Path(__file__).parents[1] / "fixtures/shows"
ARCHIVES = sorted(SHOWS_DIRECTORY.glob("*.tar.xz"))

# The member id in the first member slot of a marker of version 3.
MEMBER_ID_BYTES = slice(131, 139)


def parse_lines(text):
    return [json.loads(line) for line in text.splitlines()]


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
def cluster(request, cluster_directory):
    with closing(ControlledCluster(cluster_directory, 2, voter_count=1)) as cluster:
        with tarfile.open(request.param) as archive:
            archive.extractall(cluster_directory)
        cluster.read_nodes()
        for node in cluster.nodes.values():
            if "marker_path" in node:
                marker_path = cluster_directory / f"expected/{node['name']}.marker"
                shutil.copyfile(marker_path, node["marker_path"])
        yield cluster


def read_expected(cluster, name):
    return (cluster.directory / "expected" / name).read_text()


def assert_markers_accepted(cluster):
    for name in cluster.voters + cluster.sinks:
        log = cluster.get_log_path(name).read_text()
        assert "disk_rollback_detected" not in log and "stale_marker_discarded" not in log, log
    if len(cluster.sinks) > 1:
        for name in cluster.sinks:
            # A sink that cannot read its marker becomes a new member.
            marker = Path(cluster.nodes[name]["marker_path"]).read_bytes()
            recorded_marker = (cluster.directory / f"expected/{name}.marker").read_bytes()
            assert marker[MEMBER_ID_BYTES] == recorded_marker[MEMBER_ID_BYTES], name


def test_recorded_show_verifies_and_continues(cluster):
    directory = cluster.directory
    expected_cues = parse_lines(read_expected(cluster, "cues.jsonl"))
    cues = parse_lines(run_cuelock("export", "cues", directory, "--transport").stdout)
    assert cues == expected_cues
    expected_frames = add_sink_column(read_expected(cluster, "frames.csv"))
    assert run_cuelock("export", "frames", directory).stdout == expected_frames
    # Versions before 0.3.0 lack this export.
    if (directory / "expected/ticks.csv").exists():
        ticks = run_cuelock("export", "ticks", directory).stdout
        assert ticks == read_expected(cluster, "ticks.csv")
    run_cuelock("verify", directory)

    cluster.start_nodes(cluster.nodes)
    cluster.wait_for_redundancy()
    assert_markers_accepted(cluster)
    expected_status = json.loads(read_expected(cluster, "status.json"))
    cluster.wait_for_status(
        lambda status: all(
            status[key] == expected_status[key] for key in ("media_version", "muted")
        )
        and status["show"]["name"] == "Fixture",
        "the recorded state",
        "voter-0",
    )
    # 0.1.0, which wrote markers of version 1, did not store drains.
    if (directory / "expected/sink.marker").read_bytes()[0] > 1:
        cluster.wait_for_surface("surface-0", lambda state: state["drained"], "the drain")
    assert remove_base_revision(
        cluster.run_command("show", "export").stdout
    ) == remove_base_revision(read_expected(cluster, "show.toml"))
    for exchange in json.loads(read_expected(cluster, "requests.json")):
        body = json.dumps(exchange["body"])
        _, reply = cluster.send_http_request("voter-0", "POST", exchange["path"], body)
        assert reply | {"message": ""} == exchange["reply"] | {"message": ""}
    # The players continue the recorded layers, and `verify` recomputes their frames.
    assert cluster.finish_show("--transport") == expected_cues


def test_report_keeps_the_page_of_another_performance_with_that_number(tmp_path):
    output_directory = tmp_path / "reports"

    def write_report(archive_path):
        directory = tmp_path / archive_path.name
        if not directory.exists():
            run_cuelock("init", directory, "--surfaces", 2, "--voters", 1, "--assets", 4)
            with tarfile.open(archive_path) as archive:
                archive.extractall(directory)
        run_cuelock("report", directory, "--performance", 2, "--output", output_directory)
        return {path.name: path.read_text() for path in output_directory.iterdir()}

    first_page = write_report(SHOWS_DIRECTORY / "1f91369.tar.xz")["performance-2.html"]
    assert list(write_report(SHOWS_DIRECTORY / "1f91369.tar.xz")) == ["performance-2.html"]
    pages = write_report(SHOWS_DIRECTORY / "2d9753a.tar.xz")
    assert pages.get("performance-2.earlier-1.html") == first_page != pages["performance-2.html"]
