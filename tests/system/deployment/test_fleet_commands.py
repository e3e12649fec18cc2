"""`backup`, `shutdown` and `logs` on a cluster with the default sinks."""

import json
import shutil
import signal
from contextlib import closing

import pytest

from harness.background import start_cuelock
from harness.cluster import COMMAND_TIMEOUT_S, Cluster, run_cuelock
from harness.replacement import wait_for_maintenance_port
from harness.waiting import wait_until

SHOW_TEXT = """version = 1
name = "Tour"
[[lists]]
name = "main"
cues = [{ number = 1, actions = [{ type = "play", surfaces = "all", layer = 0, asset = "Logo" }] }]
"""


@pytest.fixture
def cluster(cluster_directory):
    with closing(create_cluster(cluster_directory)) as cluster:
        yield cluster


def create_cluster(directory, **options):
    return Cluster(directory, 1, voter_count=1, sink_count=None, **options)


def start_cluster(cluster):
    cluster.start_nodes(cluster.nodes)
    cluster.wait_for_redundancy()


def push_clip(cluster_directory, name, content):
    source_directory = cluster_directory.with_name(f"clips-{name}-{content}")
    source_directory.mkdir()
    (source_directory / f"{name}.mov").write_text(content)
    (source_directory / "assets.csv").write_text(f"file,frames,fps\n{name}.mov,60,60\n")
    run_cuelock("media", "push", source_directory, "--activate", "--cluster", cluster_directory)


def read_active_clips(cluster):
    version = cluster.get_status("voter-0")["media_version"]
    directory = cluster.get_media_directory(cluster.players[-1]) / "versions" / version
    return {path.stem: path.read_bytes() for path in directory.glob("*.media")}


def test_backup_restores_the_same_and_a_new_cluster(cluster, tmp_path):
    backup_directory = tmp_path / "backup"
    start_cluster(cluster)
    laptop_directory = shutil.copytree(
        cluster.directory, tmp_path / "laptop", ignore=shutil.ignore_patterns("data", "logs")
    )
    push_clip(cluster.directory, "Logo", "first")
    (tmp_path / "tour.toml").write_text(SHOW_TEXT)
    cluster.run_command("show", "load", tmp_path / "tour.toml")
    expected = cluster.run_command("show", "export").stdout, read_active_clips(cluster)
    assert expected[1]["Logo"] == b"first"
    # This machine lacks the active version, and the backup must not depend on it.
    run_cuelock("backup", "create", backup_directory, "--cluster", laptop_directory)
    shutil.rmtree(laptop_directory)
    run_cuelock("verify", backup_directory)
    assert (backup_directory / "rig.toml").read_text() == cluster.run_command(
        "rig", "export"
    ).stdout
    assert not [*backup_directory.rglob("*.key"), *backup_directory.rglob("*.token")]

    push_clip(cluster.directory, "Logo", "second")
    push_clip(cluster.directory, "Extra", "third")
    cluster.run_command("show", "load")
    cluster.run_command("performance", "start")
    restore = ["backup", "restore", backup_directory]
    assert "performance 2 is running" in cluster.run_command(*restore, expected_status=1).stderr
    assert read_active_clips(cluster)["Logo"] == b"second"
    cluster.run_command(*restore, "--force")
    assert (cluster.run_command("show", "export").stdout, read_active_clips(cluster)) == expected
    cluster.close()

    with closing(create_cluster(tmp_path / "new")) as other:
        start_cluster(other)
        other.run_command(*restore)
        assert (other.run_command("show", "export").stdout, read_active_clips(other)) == expected
        other.run_command("go")

    with closing(create_cluster(tmp_path / "pal", frame_rate="50")) as other:
        assert "frame_rate 60" in other.run_command(*restore, expected_status=2).stderr
    (clip_path,) = backup_directory.glob("media/versions/*/Logo.media")
    clip_path.write_text("wrong")
    assert "Logo.media is damaged" in cluster.run_command(*restore, expected_status=2).stderr
    assert "is not the result of" in (
        cluster.run_command("backup", "restore", cluster.directory, expected_status=2).stderr
    )


def test_shutdown_waits_for_the_end_of_the_performance(cluster, tmp_path):
    with start_cuelock(tmp_path, "up", cluster.directory) as process:
        cluster.wait_for_redundancy()
        reply = json.loads(cluster.run_command("go", "--json").stdout)
        cluster.wait_for_frame(reply["assigned_frame"] + 3)
        result = cluster.run_command("shutdown", "--all", expected_status=1)
        assert "performance 1 is running" in result.stderr
        cluster.run_command("performance", "end")
        assert "Stopped 5 of 5" in cluster.run_command("shutdown", "--all").stdout
        assert process.wait(COMMAND_TIMEOUT_S) == 0
    report = json.loads(run_cuelock("verify", cluster.directory, "--json").stdout)
    assert report["cues"]["observed_count"] == 1


def test_shutdown_names_a_process_that_it_does_not_reach(cluster):
    start_cluster(cluster)
    cluster.end_nodes(["sink-1"], signal.SIGKILL)
    result = cluster.run_command("shutdown", "--all", "--force", expected_status=1)
    assert "Stopped 4 of 5" in result.stdout and "not stopped: sink-1 at" in result.stderr
    assert {cluster.wait_for_exit(name) for name in list(cluster.processes)} == {3}


def test_logs_have_the_lines_from_before_a_crash(cluster):
    def read_starts(*names):
        lines = cluster.run_command("logs", *names).stdout.splitlines()
        assert [line[:25] for line in lines] == sorted(line[:25] for line in lines)
        return [line.split()[-1] for line in lines if " as incarnation " in line]

    start_cluster(cluster)
    wait_until(lambda: sorted(read_starts()) == sorted(cluster.nodes), "the start of each node")
    cluster.end_nodes(["sink-1"], signal.SIGKILL)
    result = cluster.run_command("logs", "--lines", 1, expected_status=1)
    assert len(result.stdout.splitlines()) == 4 and "no log from sink-1" in result.stderr
    cluster.start_nodes(["sink-1"])
    wait_for_maintenance_port(cluster, "sink-1")
    wait_until(lambda: read_starts("sink-1") == ["sink-1"] * 2, "both starts of sink-1")
    run_cuelock("node", cluster.directory, "sink-1", expected_status=1)
    assert "[error] exiting: cannot bind" in cluster.run_command("logs", "sink-1").stdout
    assert "sink-9" in cluster.run_command("logs", "sink-9", expected_status=2).stderr
