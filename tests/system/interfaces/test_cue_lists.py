"""Cue lists on a running cluster. Each test states what every presented frame must show."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import REPOSITORY, Cluster
from harness.list_operator import ListOperator
from harness.protocols import remove_base_revision
from harness.waiting import wait_until

ASSET_FRAME_COUNT = 600
WAIT_FRAMES = 90
CONSOLE_GROUP = '[[console_groups]]\nname = "lighting"\nconsoles = ["lx-main", "lx-backup"]'
SHOW = f"""
version = 1
[[lists]]
name = "main"
[[lists.cues]]
number = 1
continuation = "auto-continue"
post_wait = "{WAIT_FRAMES}f"
actions = [{{ type = "play", surfaces = "all", asset = "asset-0" }}]
[[lists.cues]]
number = 2
actions = [{{ type = "play", surfaces = "all", layer = 1, asset = "asset-1" }}]
[[lists.cues]]
number = 3
continuation = "auto-follow"
actions = [{{ type = "play", surfaces = "all", asset = "asset-2", position = "450f" }}]
[[lists.cues]]
number = 4
actions = [{{ type = "play", surfaces = "all", asset = "asset-3" }}]
"""
FOLLOW_POSITION = 450
FOLLOW_FRAMES = ASSET_FRAME_COUNT - FOLLOW_POSITION


@pytest.fixture
def unstarted_operator(cluster_directory):
    operator = ListOperator(Cluster(cluster_directory, surface_count=2, voter_count=3))
    yield operator
    operator.close()


@pytest.fixture
def operator(unstarted_operator):
    unstarted_operator.start_cluster()
    return unstarted_operator


def expect_sample_cue(operator, reply, cue_number):
    assert (reply["list"], reply["cue_number"]) == ("main", str(cue_number))
    operator.expect_play(reply["assigned_frame"], (cue_number - 1) % 4, loop=True)


def fire_sample_cue(operator, expected_cue_number, **fields):
    reply = operator.acknowledge_command("go", **fields)
    expect_sample_cue(operator, reply, expected_cue_number)
    return reply


def list_alarm_codes(operator):
    return [alarm["code"] for alarm in operator.get_leader_status()["alarms"]]


def test_go_follows_the_playhead_and_restarts_a_running_cue(operator):
    fire_sample_cue(operator, 1)
    fire_sample_cue(operator, 2)
    for _ in range(2):
        reply = fire_sample_cue(operator, 7, cue_number="7.000")
        operator.cluster.wait_for_frame(reply["assigned_frame"] + 5)
    operator.acknowledge_command("playhead", cue_number=40)
    fire_sample_cue(operator, 40)
    assert operator.resolve_command("go")["reason"] == "end_of_list"
    assert operator.check_recording() == ["1", "2", "7", "7", "40"]


def test_load_leaves_a_running_chain_alone(operator):
    operator.load_show(SHOW)
    frame = operator.schedule_command("go")
    operator.load_show(SHOW.replace("asset-1", "asset-3"))
    assert operator.cluster.get_status()["show_frame"] < frame + WAIT_FRAMES
    assert operator.get_next_cue() == "3"
    operator.expect_play(frame, 0)
    operator.expect_play(frame + WAIT_FRAMES, 1, layer=1)
    operator.cluster.wait_for_frame(frame + WAIT_FRAMES)
    operator.expect_play(operator.schedule_command("go", cue_number=2), 3, layer=1)
    assert operator.check_recording() == ["1", "2", "2"]


def test_goto_and_back_restore_the_state_before_a_cue(operator):
    operator.load_show(SHOW)
    frame = operator.schedule_command("goto", cue_number=3)
    operator.expect_play(frame, 1, layer=1)
    operator.expect_play(frame, 2, position_frames=FOLLOW_POSITION)
    operator.cluster.wait_for_frame(frame + 5)
    frame = operator.schedule_command("back")
    operator.expect_action(frame, "stop", layer=1)
    operator.expect_play(frame, 0)
    operator.expect_play(frame + WAIT_FRAMES, 1, layer=1)
    assert operator.get_next_cue() == "3"
    assert operator.check_recording(frame + FOLLOW_FRAMES) == ["3", "1", "2"]


def test_pause_freezes_clips_and_waits_until_resume(operator):
    operator.load_show(SHOW)
    go_frame = operator.schedule_command("go")
    operator.cluster.wait_for_frame(go_frame + 5)
    pause_frame = operator.schedule_command("pause")
    operator.cluster.wait_for_frame(pause_frame + 10)
    assert operator.get_leader_status()["paused"]
    resume_frame = operator.schedule_command("resume")
    continue_frame = go_frame + WAIT_FRAMES + resume_frame - pause_frame
    operator.expect_play(go_frame, 0)
    operator.expect_action(pause_frame, "pause")
    operator.expect_action(resume_frame, "resume")
    operator.expect_play(continue_frame, 1, layer=1)
    assert operator.check_recording() == ["1", "2"]


def test_follow_starts_when_a_clip_ends_after_a_seek(operator):
    operator.load_show(SHOW)
    go_frame = operator.schedule_command("go", cue_number=3)
    position = ASSET_FRAME_COUNT - 10
    seek = {"type": "seek", "surfaces": "all", "layer": 0, "position_frames": position}
    seek_frame = operator.schedule_command("cues", actions=[seek])
    operator.expect_play(go_frame, 2, position_frames=FOLLOW_POSITION)
    operator.expect_action(seek_frame, "seek", position_frames=position)
    operator.expect_play(seek_frame + 10, 3)
    assert operator.check_recording() == ["3", "4"]


@pytest.mark.parametrize("command", ["stop", "panic"])
def test_stop_and_panic_cancel_a_follow(operator, command):
    operator.load_show(SHOW)
    go_frame = operator.schedule_command("go", cue_number=3)
    start_frame = operator.schedule_command("start", cue_number=2, delay_frames=FOLLOW_FRAMES)
    operator.cluster.wait_for_frame(go_frame + 5)
    operator.expect_play(go_frame, 2, position_frames=FOLLOW_POSITION)
    operator.expect_action(operator.schedule_command(command), "stop")
    assert operator.get_leader_status()["chase_armed"] == (command == "stop")
    if command == "stop":
        operator.expect_play(start_frame, 1, layer=1)
    assert operator.check_recording(start_frame) == (["3", "2"] if command == "stop" else ["3"])


def check_go_pair(operator, send_pair, window_frames):
    """Requires the two GOs of `send_pair` to fire cue 1 once; repeats a pair that a stall split."""
    operator.load_show(operator.run_show_command("export").stdout + CONSOLE_GROUP)

    def run_trial():
        operator.acknowledge_command("playhead")
        replies = sorted(send_pair(), key=lambda reply: reply["log_index"])
        acknowledged = [reply for reply in replies if reply["status"] == "acknowledged"]
        for cue_number, reply in enumerate(acknowledged, start=1):
            expect_sample_cue(operator, reply, cue_number)
        if [reply.get("reason") for reply in replies] == [None, "duplicate_go"]:
            return True
        frames = sorted(reply["received_frame"] for reply in acknowledged)
        assert len(frames) < 2 or frames[1] - frames[0] >= window_frames, replies
        operator.wait_for_frames(window_frames + 1)
        return False

    wait_until(run_trial, f"two GOs within {window_frames} frames")
    assert operator.get_next_cue() == "2"
    assert "go_refused" not in list_alarm_codes(operator)
    operator.check_recording()


@pytest.mark.parametrize("consoles", [("lx-main", "lx-backup"), ("panel", "panel")])
def test_one_go_sent_to_two_voters_fires_once(operator, consoles):
    def send_go(index):
        time.sleep(0.002 * index)
        voters = [operator.cluster.voters[index]]
        return operator.resolve_command("go", voters, console=consoles[index])

    def send_pair():
        with ThreadPoolExecutor() as executor:
            return list(executor.map(send_go, range(2)))

    check_go_pair(operator, send_pair, window_frames=6 if consoles[0] == consoles[1] else 30)


def test_backup_go_is_a_duplicate_across_an_election(operator):
    cluster = operator.cluster

    def send_pair():
        leader, *followers = cluster.list_voters_leader_first()
        main_reply = operator.resolve_command("go", [leader], console="lx-main")
        cluster.end_nodes([leader], signal.SIGKILL)
        backup_reply = operator.resolve_command("go", followers, console="lx-backup")
        cluster.start_nodes([leader])
        cluster.wait_for_redundancy()
        return [main_reply, backup_reply]

    check_go_pair(operator, send_pair, window_frames=30)


def test_refused_go_leaves_the_playhead_and_never_fires(operator):
    cluster = operator.cluster
    players = cluster.get_players("surface-1")
    cluster.end_nodes(players, signal.SIGKILL)
    cluster.wait_for_surface("surface-1", lambda state: state["dark"], "the dark state")
    assert operator.resolve_command("go", request_id="refused")["reason"] == "surface_dark"
    cluster.start_nodes(players)
    cluster.wait_for_redundancy()
    assert operator.resolve_command("go", request_id="refused")["reason"] == "surface_dark"
    assert "go_refused" in list_alarm_codes(operator)
    fire_sample_cue(operator, 1)
    assert "go_refused" not in list_alarm_codes(operator)
    assert operator.check_recording(has_outage=True) == ["1"]


def test_performance_scopes_playheads_and_request_ids(operator):
    first_reply = fire_sample_cue(operator, 1)
    request_id = first_reply["request_id"]
    fire_sample_cue(operator, 2)
    assert operator.resolve_command("go", request_id=request_id) == first_reply
    operator.acknowledge_command("performance/end")
    assert not operator.get_leader_status()["performance"]["running"]
    operator.acknowledge_command("performance/start", name="Second night")
    performance = operator.get_leader_status()["performance"]
    assert (performance["number"], performance["name"]) == (2, "Second night")
    # An equal request could still be a retry, so this one has other content.
    reply = operator.resolve_command("go", request_id=request_id, delay_frames=5)
    assert reply["log_index"] > first_reply["log_index"]
    expect_sample_cue(operator, reply, 1)
    assert operator.check_recording() == ["1", "2", "1"]


def test_mute_needs_no_quorum(operator):
    cluster = operator.cluster
    fire_sample_cue(operator, 1)
    *majority, survivor = cluster.list_voters_leader_first()
    cluster.end_nodes(majority, signal.SIGKILL)
    cluster.wait_for_status(lambda status: not status["leader"], "no leader", survivor)
    ticks = []
    for command in ["mute", "restore"]:
        ticks.append(cluster.get_status()["show_frame"])
        assert operator.post_command(survivor, command, {})["status"] == "acknowledged"
        ticks.append(cluster.get_status()["show_frame"])
        operator.wait_for_frames(10)
    operator.check_recording()
    muted_ticks = {int(row["tick"]) for row in operator.rows if row["muted"] == "1"}
    assert set(range(ticks[1] + 1, ticks[2])) <= muted_ticks <= set(range(ticks[0], ticks[3] + 1))


def test_output_delay_survives_a_takeover(unstarted_operator):
    operator, cluster = unstarted_operator, unstarted_operator.cluster
    path = cluster.directory / "cluster.toml"
    text = path.read_text()
    path.write_text("output_delay_frames = 2".join(text.rsplit("output_delay_frames = 0", 1)))
    operator.start_cluster()
    fire_sample_cue(operator, 1)
    state = cluster.wait_for_standby("surface-1")

    def wait_for_output(epoch):
        def check_outputs(status):
            direct, delayed = (surface["output"] for surface in status["surfaces"])
            if not (direct and delayed):
                return False
            assert direct["show_frame"] - delayed["show_frame"] == 2
            return delayed["epoch"] >= epoch

        cluster.wait_for_status(check_outputs, f"an output of epoch {epoch}")

    wait_for_output(state["epoch"])
    cluster.end_nodes([state["on_air"]], signal.SIGKILL)
    wait_for_output(state["epoch"] + 1)
    operator.check_recording()


def test_sheet_is_imported_loaded_and_exported(operator, tmp_path):
    label = '=HYPERLINK("x")&<b>'
    sheet_path, show_path = tmp_path / "cues.csv", tmp_path / "tonight.toml"
    sheet_path.write_text('Q;Name;Screen;Clip\n1,5;"=HYPERLINK(""x"")&<b>";ALL;asset-2', "utf-16")
    operator.run_show_command("import", sheet_path, "--output", show_path)
    operator.run_show_command("load", show_path)
    assert operator.get_leader_status()["show"]["lists"][0]["next_cue"]["label"] == label
    operator.expect_play(operator.schedule_command("go"), 2)
    assert remove_base_revision(operator.run_show_command("export").stdout) == show_path.read_text()
    assert operator.check_recording() == ["1.5"]


def test_bad_input_changes_no_file(unstarted_operator, tmp_path):
    run_command = unstarted_operator.run_show_command
    sheet_path = tmp_path / "cues.csv"
    show_path = unstarted_operator.cluster.directory / "show.toml"
    arguments = ["import", sheet_path, "--output", show_path]
    sheet_path.write_text("Cue,Surfaces,Asset\n1,all,missing\n")
    assert "row 2, column 3" in run_command(*arguments, "--force", expected_status=2).stderr
    sheet_path.write_text("Cue,Surfaces,Asset\n1,all,asset-0\n")
    assert "--force" in run_command(*arguments, expected_status=2).stderr
    assert json.loads(run_command("check", "--json").stdout)["cue_count"] == 40
    run_command(*arguments, "--force")
    assert json.loads(run_command("check", "--json").stdout)["cue_count"] == 1
    example_path = REPOSITORY / "examples/arena.toml"
    assert "arena.toml:11: " in run_command("load", example_path, expected_status=2).stderr
