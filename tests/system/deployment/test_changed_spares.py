"""Hosts whose cluster.toml has other spares than the cue log's assignments name."""

import socket
from contextlib import closing

import pytest

from harness.background import start_cuelock
from harness.cluster import Cluster, run_cuelock
from harness.manual import list_blocks
from harness.replacement import wait_for_maintenance_port
from harness.waiting import wait_until

ASSIGNMENT = 'version = 1\n[[nodes]]\nname = "surface-0-a"\ngeneration = 1\nspare = "spare-0"\n'


@pytest.fixture
def cluster(cluster_directory):
    with closing(Cluster(cluster_directory, 1, voter_count=1, spare_count=1)) as cluster:
        yield cluster


def start_without_the_spare(cluster, names):
    """Starts `names` from a directory that has the assignment to spare-0, but not that spare."""
    directory = cluster.copy_cluster_directory(names)
    path = directory / "cluster.toml"
    text = path.read_text()
    path.unlink()  # It is a hard link.
    path.write_text(text[: text.index("[spares.")])
    (directory / "replacements.toml").write_text(ASSIGNMENT)
    cluster.start_nodes(names)


def test_former_host_that_lacks_the_new_spare_is_idle(cluster):
    cluster.start_nodes(["voter-0", "sink"])
    for name in ("voter-0", "sink"):
        wait_for_maintenance_port(cluster, name)
    start_without_the_spare(cluster, ["surface-0-a"])
    log_path = cluster.get_log_path("surface-0-a")
    wait_until(lambda: "is idle" in log_path.read_text(), "the idle host")
    assert "started on" not in log_path.read_text()


def test_restart_refuses_a_spare_with_the_name_of_a_removed_one(cluster):
    start_without_the_spare(cluster, ["surface-0-a"])
    wait_for_maintenance_port(cluster, "surface-0-a")
    (cluster.directory / "replacements.toml").write_text(ASSIGNMENT)
    result = cluster.run_command("restart", "--all", expected_status=1)
    assert "give it another name" in result.stderr


def test_generate_asks_the_running_cluster_about_a_removed_spare(cluster_directory):
    (rig_text,) = list_blocks("Describe the rig", "toml")
    rig_text = rig_text.replace("192.0.2.", "127.0.2.")
    cluster_directory.mkdir()
    rig_path = cluster_directory / "rig.toml"
    first, second, third = (cluster_directory / name for name in ("hosts", "hosts-2", "hosts-3"))
    key_option = ["--keys-from", first / "control-1"]
    rig_path.write_text(rig_text)
    run_cuelock("rig", "generate", rig_path, first)
    rig_path.write_text(rig_text.replace('"spare-1", ', "").replace("\nspare-1 =", "\n# spare-1 ="))
    run_cuelock("rig", "generate", rig_path, second, *key_option)
    assignment = ASSIGNMENT.replace("surface-0-a", "voter-0").replace("spare-0", "spare-1")
    (second / "control-1/replacements.toml").write_text(assignment)

    def is_listening():
        with socket.socket() as client:
            return client.connect_ex(("127.0.2.11", 7810)) == 0

    with start_cuelock(cluster_directory, "node", second / "control-1", "voter-0"):
        wait_until(is_listening, "the maintenance port of voter-0")
        rig_path.write_text(rig_text)
        result = run_cuelock("rig", "generate", rig_path, third, *key_option, expected_status=2)
        assert "give it another name" in result.stderr and not third.exists()
        rig_path.write_text(rig_text.replace("spare-1", "spare-9"))
        run_cuelock("rig", "generate", rig_path, third, *key_option)
