"""Cluster directories that earlier versions wrote still open, with their whole history."""

import json
import signal
import tarfile
from pathlib import Path

import pytest

from harness.cluster import run_cuelock
from test_commands import start_cuelock

ARCHIVES = sorted(Path(__file__).with_name("fixtures").glob("*.tar.xz"))


@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)
def test_earlier_cluster_directory_opens_and_continues(
    cluster_directory, monkeypatch, archive_path
):
    # An archive has neither secrets nor media. The sample media is the same in every version.
    directory = cluster_directory
    monkeypatch.setenv("CUELOCK_CLUSTER", str(directory))
    run_cuelock("init", directory, "--surfaces", 1, "--voters", 1, "--assets", 1)
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory)
    expected_cues = (directory / "cues.jsonl").read_text()
    assert run_cuelock("export", "cues", directory).stdout == expected_cues
    expected_frames = (directory / "frames.csv").read_text()
    assert run_cuelock("export", "frames", directory).stdout == expected_frames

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
