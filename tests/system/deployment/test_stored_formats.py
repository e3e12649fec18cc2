"""The files of earlier versions still open, and cluster directories keep their whole history."""

import json
import signal
import tarfile
import tomllib
from pathlib import Path

import pytest

from harness.background import start_cuelock
from harness.cluster import run_cuelock
from harness.recording import add_sink_column

FIXTURES = Path(__file__).parents[1] / "fixtures"
ARCHIVES = sorted(FIXTURES.glob("*.tar.xz"))


def extract_cluster(archive_path, directory):
    # An archive has neither secrets nor media. The sample media is the same in every version.
    run_cuelock("init", directory, "--surfaces", 1, "--voters", 1, "--assets", 1)
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory)
    # Another test of this worker may have run the same cluster id.
    cluster_id = tomllib.loads((directory / "cluster.toml").read_text())["cluster_id"]
    for path in Path("/dev/shm").glob(f"cuelock-*-{cluster_id}*"):
        path.unlink()


@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)
def test_earlier_cluster_directory_opens_and_continues(
    cluster_directory, monkeypatch, archive_path
):
    directory = cluster_directory
    monkeypatch.setenv("CUELOCK_CLUSTER", str(directory))
    extract_cluster(archive_path, directory)
    expected_cues = (directory / "cues.jsonl").read_text()
    assert run_cuelock("export", "cues", directory).stdout == expected_cues
    expected_frames = add_sink_column((directory / "frames.csv").read_text())
    assert run_cuelock("export", "frames", directory).stdout == expected_frames

    # No staged file is present, so each listed version is damaged.
    for path in directory.glob("versions/*"):
        assert path.name in run_cuelock("media", "verify", path.name, expected_status=1).stdout

    play = ["cue", "play", "asset-0", "--surfaces", "all", "--json", "--request-id"]
    with start_cuelock(directory.parent, "up", directory) as process:
        run_cuelock("status", "--wait", "ready")
        expected_reply = json.loads((directory / "reply.json").read_text())
        assert json.loads(run_cuelock(*play, "first").stdout) == expected_reply
        run_cuelock(*play, "second")
        process.send_signal(signal.SIGINT)
        assert process.wait() == 0
    run_cuelock("verify", directory)
    *earlier_cues, new_cue = run_cuelock("export", "cues", directory).stdout.splitlines()
    assert earlier_cues == expected_cues.splitlines()
    assert json.loads(new_cue)["request_id"] == "second"


def test_rig_file_of_version_1_keeps_its_meaning(tmp_path):
    directory = tmp_path / "hosts/operator"
    run_cuelock("rig", "generate", FIXTURES / "rig-1.toml", directory.parent)
    nodes = json.loads(run_cuelock("nodes", directory, "--json").stdout)
    addresses = {node["name"]: (node["host"], node["cluster_port"]) for node in nodes}
    assert len(addresses) == 8
    assert addresses["voter-2"] == ("192.0.2.13", 7809)
    assert addresses["side-b"] == ("192.0.2.34", 7809)


def test_rig_file_with_pairs_and_two_networks_keeps_its_meaning(tmp_path):
    directory = tmp_path / "hosts/operator"
    run_cuelock("rig", "generate", FIXTURES / "rig-0.3.0.toml", directory.parent)
    nodes = json.loads(run_cuelock("nodes", directory, "--json").stdout)
    assert {node["name"]: node["hosts"] for node in nodes if node["role"] == "sink"} == {
        "sink": ["192.0.2.21", "198.51.100.21"],
        "sink-1": ["192.0.2.22", "198.51.100.22"],
        "sink-2": ["192.0.2.11", "198.51.100.11"],
        "sink-3": ["192.0.2.12", "198.51.100.12"],
    }
    surfaces = tomllib.loads((directory / "cluster.toml").read_text())["surfaces"]
    assert {surface["name"]: surface["pair"] for surface in surfaces} == {"wall": 1, "side": 0}


@pytest.mark.parametrize("name, action_count", [("show-1.toml", 3), ("show-0.3.0.toml", 7)])
def test_show_file_of_version_1_is_valid(tmp_path, name, action_count):
    run_cuelock("init", tmp_path, "--surfaces", 4, "--voters", 1, "--assets", 2)
    result = run_cuelock("show", "check", FIXTURES / name, "--cluster", tmp_path, "--json")
    expected = {
        "name": "Spring tour",
        "list_count": 2,
        "cue_count": 3,
        "action_count": action_count,
    }
    assert json.loads(result.stdout) == expected
