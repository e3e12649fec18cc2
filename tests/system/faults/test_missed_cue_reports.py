"""`cuelock verify` and `report` name each acknowledged cue that a failure kept off a surface."""

import json
import os
import re
import signal
import time

from harness.cluster import run_cuelock
from harness.waiting import wait_until

DELAY_FRAMES = 120
# After the stored clock limit, which is at most 2 s ahead.
FOLLOW_FRAMES = 360
SHOW_TEXT = f"""
[[lists]]
name = "main"

[[lists.cues]]
number = 1
continuation = "auto-continue"
post_wait = "{FOLLOW_FRAMES}f"
actions = [{{ type = "play", surfaces = "all", layer = 0, asset = "asset-0" }}]

[[lists.cues]]
number = 2
label = "Finale"
actions = [{{ type = "stop", surfaces = "surface-0", layer = 0 }}]
"""


def acknowledge_request(cluster, *arguments):
    """Returns the assigned frame."""
    return json.loads(cluster.run_command(*arguments, "--json").stdout)["assigned_frame"]


def schedule_cue(cluster, request_id):
    play = ["cue", "play", "asset-1", "--surfaces", "all", "--layer", 1]
    return acknowledge_request(
        cluster, *play, "--delay-frames", DELAY_FRAMES, "--request-id", request_id
    )


def restart_after_frame(cluster, names, frame):
    cluster.wait_for_status(
        lambda status: (status["show_frame"] or 0) > frame, f"frame {frame}", "voter-0"
    )
    cluster.start_nodes(names)


def summarize_cues(cues):
    assert all(cue["acknowledged"] for cue in cues)
    return [(cue["request_id"], cue["frame"], cue["surfaces"], cue["cause"]) for cue in cues]


def test_each_missed_cue_is_reported_with_its_cause(start_controlled_cluster):
    cluster = start_controlled_cluster("", SHOW_TEXT)
    players = cluster.get_players("surface-1")

    blank_frame = schedule_cue(cluster, "no-players")
    cluster.end_nodes(players, signal.SIGKILL)
    restart_after_frame(cluster, players, blank_frame)
    cluster.wait_for_redundancy()

    disabled_frame = schedule_cue(cluster, "out-of-service")
    cluster.run_command("surface", "disable", "surface-1")
    cluster.end_nodes(players, signal.SIGKILL)
    restart_after_frame(cluster, players, disabled_frame)
    cluster.wait_for_standby("surface-1")
    cluster.run_command("surface", "enable", "surface-1")
    cluster.wait_for_redundancy()

    sink_frame = schedule_cue(cluster, "no-sink")
    cluster.end_nodes(["sink"], signal.SIGKILL)
    restart_after_frame(cluster, ["sink"], sink_frame)
    cluster.wait_for_redundancy()

    frame_log = cluster.get_data_directory("sink") / "frames/00000002.frames"
    durable_size = wait_until(lambda: frame_log.exists() and frame_log.stat().st_size, "a tick")
    go_frame = acknowledge_request(cluster, "go", "--request-id", "chain")
    cluster.wait_for_frame(go_frame + 1)
    # A power loss of the rig. Cue 1 was shown, but the frame log loses its tick.
    cluster.end_nodes(list(cluster.nodes), signal.SIGKILL)
    cluster.delete_markers([*cluster.voters, "sink"])
    os.truncate(frame_log, durable_size)
    time.sleep(FOLLOW_FRAMES / 60)
    cluster.start_nodes(cluster.nodes)
    cluster.wait_for_redundancy()
    cluster.finish_show()

    verification = json.loads(run_cuelock("verify", cluster.directory, "--json").stdout)
    assert verification["result"] == "interrupted"
    assert verification["promises"]["P1"]["status"] == "missed"
    assert verification["blackouts"][-1]["duration_ms"] >= FOLLOW_FRAMES / 60 * 1000
    misses = verification["misses"]
    assert summarize_cues(misses["missed_cues"]) == [
        ("no-players", blank_frame, ["surface-1"], "surface_blank"),
        ("no-sink", sink_frame, cluster.surfaces, "sink_down"),
        ("chain", go_frame + FOLLOW_FRAMES, ["surface-0"], "clock_skipped"),
    ]
    assert misses["missed_cues"][2].items() >= {"list": "main", "cue_number": "2"}.items()
    assert summarize_cues(misses["unverified_cues"]) == [
        ("chain", go_frame, cluster.surfaces, "sink_restarted")
    ]

    for command in ("verify", "report"):
        text = run_cuelock(command, cluster.directory).stdout
        assert (text.count("\nMissed cue "), text.count("\nUnverified cue ")) == (3, 1)
        assert "INTERRUPTED: black for" in text and "passed" not in text
        run_cuelock(command, cluster.directory, "--strict", expected_status=1)
        assert 'cue 2 of list "main" (request "chain", acknowledged) on surface-0' in text
    (result,) = json.loads(run_cuelock("report", cluster.directory, "--json").stdout)
    assert result["misses"] == misses
    page = (cluster.directory / "reports/performance-1.html").read_text()
    table = page.partition('<section id="missed">')[2].partition("</section>")[0]
    assert table.count("<tr><td>") == 3
    assert all(text in table for text in ("no-players", "no-sink", "Finale"))
    events = page.partition('<section id="events">')[2].partition("</section>")[0]
    assert re.search(r"<b>\d\d:\d\d:\d\d</b>, every surface black for .* s: no sink", events)
    assert "time of day unknown" not in events


def test_sink_logs_a_bounded_part_of_a_missed_burst(start_controlled_cluster):
    cluster = start_controlled_cluster()
    frame = cluster.get_status()["show_frame"] + DELAY_FRAMES
    cue = {"at_frame": frame, "actions": [{"type": "stop", "surfaces": "surface-1", "layer": 0}]}
    cluster.run_command("cue", "--file", "-", stdin_text=json.dumps([cue] * 100))
    cluster.end_nodes(cluster.get_players("surface-1"), signal.SIGKILL)
    cluster.wait_for_frame(frame + 1)
    cluster.end_nodes(["sink"], signal.SIGTERM)
    log = cluster.get_log_path("sink").read_text()
    assert log.count("event=cue_missed") == 33
    assert "event=cue_missed 68 more cues" in log
