"""Open bugs of the operator's commands and procedures."""

import json
import shutil
import signal
import subprocess

import pytest

from harness.cluster import BINARY, COMMAND_TIMEOUT_S, run_cuelock
from harness.known_bugs import assert_bug_absent, expect_known_bug
from harness.manual import list_blocks
from harness.media import list_alarm_codes
from harness.waiting import HANG_TIMEOUT_S, wait_until
from test_stalled_mutes import acknowledge_command

SINK_ASSIGNMENT = 'version = 1\n[[nodes]]\nname = "sink"\ngeneration = 1\nspare = "spare-1"\n'


@expect_known_bug("cluster-file-edit-loses-quorum")
def test_edit_of_the_cluster_file_keeps_the_quorum(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    path = cluster.directory / "cluster.toml"
    log_directory = cluster.get_data_directory("voter-0") / "cues"

    def append_comment():
        """Returns whether the file is then newer than the log. File times are coarse."""
        with path.open("a") as cluster_file:
            cluster_file.write("# edited\n")
        write_time_ns = max(file.stat().st_mtime_ns for file in log_directory.iterdir())
        return path.stat().st_ctime_ns > write_time_ns

    def lacks_quorum(status):
        return "no_quorum" in list_alarm_codes(status)

    cluster.end_nodes(["voter-2"], signal.SIGKILL)
    cluster.end_nodes(["voter-0"], signal.SIGTERM)
    cluster.wait_for_status(lacks_quorum, "no_quorum", "voter-1")
    wait_until(append_comment, "a cluster file that is newer than the log")
    cluster.start_nodes(["voter-0"])
    # One admitted voter of three cannot readmit another, so `recovering` is permanent.
    status = cluster.wait_for_status(
        lambda status: lacks_quorum(status) if status["state"] == "recovering" else status["ready"],
        "a quorum, or recovery without one",
        "voter-0",
    )
    assert_bug_absent(
        status["state"] != "recovering", f"no quorum: voter-0 is {status['standing']}"
    )


@expect_known_bug("generate-accepts-removed-spare-name")
def test_generate_refuses_a_spare_with_the_name_of_a_removed_one(cluster_directory):
    (rig_text,) = list_blocks("Describe the rig", "toml")
    cluster_directory.mkdir()
    rig_path = cluster_directory / "rig.toml"
    first, second, third, installed = (
        cluster_directory / name for name in ("hosts", "hosts-2", "hosts-3", "installed")
    )
    rig_path.write_text(rig_text)
    run_cuelock("rig", "generate", rig_path, first)
    shutil.copytree(first / "control-1", installed)
    # The result of `cuelock replace sink --with spare-1`.
    for directory in (installed, first / "operator"):
        (directory / "replacements.toml").write_text(SINK_ASSIGNMENT)

    rig_path.write_text(rig_text.replace('"spare-1", ', "").replace("\nspare-1 =", "\n# spare-1 ="))
    run_cuelock("rig", "generate", rig_path, second, "--keys-from", first / "control-1")
    shutil.copytree(second / "control-1", installed, dirs_exist_ok=True)

    rig_path.write_text(rig_text)
    arguments = ["rig", "generate", rig_path, third, "--keys-from"]
    assert "choose another name" in run_cuelock(*arguments, installed, expected_status=2).stderr
    result = subprocess.run(
        [BINARY, *arguments, first / "control-1"],
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
    )
    assert_bug_absent(result.returncode != 0, "rig generate accepted the name spare-1")
    assert "choose another name" in result.stderr


@expect_known_bug("clockless-voter-drops-restore")
@pytest.mark.parametrize("verb", ["restore", "drain"])
def test_unconfirmed_command_of_a_voter_without_show_time_takes_effect(
    start_controlled_cluster, verb
):
    cluster = start_controlled_cluster()

    def send_command(command, player):
        body = json.dumps({"player": player, "drained": True})
        path = f"/v1/{command}"
        return cluster.send_http_request("voter-0", "POST", path, body, timeout_s=HANG_TIMEOUT_S)[1]

    acknowledge_command(cluster, "voter-0", "mute")
    cluster.end_nodes(["sink", "voter-0"], signal.SIGKILL)
    cluster.start_nodes(["voter-0"])
    assert cluster.get_status("voter-0")["show_frame"] is None
    assert send_command(verb, "surface-0-b")["status"] == "unconfirmed"
    cluster.start_nodes(["sink"])
    # A voter sends the commands that it has kept when it receives the sink's status.
    cluster.wait_for_status(lambda status: status["ready"], "ready", "voter-0")
    # A later command for another surface shows that the sink has received them.
    wait_until(
        lambda: send_command("drain", "surface-1-b")["status"] == "acknowledged",
        "an acknowledged drain of surface-1-b",
    )
    cluster.wait_for_surface("surface-1", lambda state: state["drained"], "the drain")
    status = cluster.get_status()
    has_effect = status["surfaces"][0]["drained"] if verb == "drain" else not status["muted"]
    assert_bug_absent(has_effect, f"the unconfirmed {verb} had no effect")
