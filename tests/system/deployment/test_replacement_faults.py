"""Nodes move to spares under load, while their old hosts and leaders fail."""

import shutil
import signal
import time
from contextlib import contextmanager, nullcontext
from dataclasses import replace

import pytest

from checker.continuity import analyze_continuity
from checker.frame_checks import check_agreement, check_content, check_epochs, check_tick_order
from checker.ticks import build_ticks
from harness import faults, network
from harness.cluster import OBSERVER_HOST, run_cuelock
from harness.leadership import wait_for_leadership
from harness.recording import parse_row
from harness.replacement import (
    get_maintenance_address,
    get_refusal,
    replace_node,
    restore_node,
    start_replacement,
)
from harness.waiting import wait_until

# `replace` waits this long before its checks; the interruptions are timed from then.
FAILURE_DETECTION_MS = 250
INTERRUPT_DELAYS_MS = (10, 20, 25, 30, 50, 5, 15, 100, 200)

pytestmark = pytest.mark.parametrize(
    "unstarted_show", [pytest.param({"spare_count": 1}, id="1_spare")], indirect=True
)


def test_replacement_waits_for_a_majority(unstarted_show, show, spare):
    cluster = show.cluster
    name, *others = cluster.voters[:3]
    with faults.kill_nodes(show, [name]):
        with faults.kill_nodes(show, others):
            for node in [*cluster.voters[3:], "sink"]:
                cluster.wait_for_status(lambda status: not status["leader"], "no leader", node)
            for node in (name, "sink"):
                assert "not a majority" in get_refusal(cluster, node, spare)
            # A second connection to a dead voter shows that the command has found no majority.
            link = network.format_link_match([OBSERVER_HOST], cluster.get_hosts(others[:1]))
            with network.count_packets(f"{link} tcp flags syn") as count_connections:
                command = start_replacement(cluster, name, spare)
                wait_until(lambda: count_connections() >= 2, "a second poll of the voters")
            assert command.poll() is None
        assert command.wait() == 0
    restore_node(cluster, name)
    show.check_promises()


@contextmanager
def cut_from_sink(cluster, voters):
    with network.cut_both_ways(cluster.get_hosts(voters), cluster.get_hosts(["sink"])):
        for voter in voters:
            cluster.wait_for_status(lambda status: not status["presenting"], "no sink", voter)
        yield


def test_refusals_hold_when_voters_do_not_reach_the_sink(unstarted_show, show, spare):
    cluster = show.cluster
    state = cluster.wait_for_standby("surface-0")
    *voters, relay = cluster.voters
    with faults.kill_nodes(show, [state["standby"]]), cut_from_sink(cluster, voters):
        for host in cluster.get_hosts([relay, "sink"]):
            with network.cut_both_ways([host], [OBSERVER_HOST]):
                assert "the sink is presenting" in get_refusal(cluster, "sink", spare)
                assert "without a standby" in get_refusal(cluster, state["on_air"], spare)
        with cut_from_sink(cluster, [relay]):
            assert "without a standby" in get_refusal(cluster, state["on_air"], spare)
    show.check_promises()


def test_failures_just_before_the_command_are_counted(unstarted_show, show, spare):
    _, name, _, *followers = show.cluster.list_voters_leader_first()
    with faults.isolate_nodes(show, followers):
        assert "not a majority" in get_refusal(show.cluster, name, spare)
        show.workload.wait_for_acknowledgements()
    state = show.cluster.wait_for_standby("surface-0")
    with faults.pause_nodes(show, [state["on_air"]]):
        assert "without a standby" in get_refusal(show.cluster, state["standby"], spare)
    show.check_promises()


def test_old_host_returns_with_a_running_process(unstarted_show, show, spare, scale):
    cluster = show.cluster
    for inject_fault in [faults.isolate_nodes, faults.pause_nodes, None][: scale.repeat_count]:
        for name in [cluster.wait_for_leader(), cluster.wait_for_standby("surface-0")["on_air"]]:
            with inject_fault(show, [name]) if inject_fault else nullcontext():
                show.workload.wait_for_acknowledgements()
                replace_node(cluster, name, "--with", spare)
            show.workload.wait_for_acknowledgements()
            restore_node(cluster, name)
    show.check_promises()


def test_replacement_waits_for_a_host_that_resets_a_connection(unstarted_show, show, spare):
    """An old host does that while it becomes idle."""
    cluster = show.cluster
    host, port = get_maintenance_address(cluster, spare)
    rule = f"ip daddr {host} tcp dport {port} counter reject with tcp reset"
    with network.install_rules("input", [rule]) as count_resets:
        command = start_replacement(cluster, "voter-0", spare)
        wait_until(count_resets, "a reset connection")
    assert command.wait() == 0
    restore_node(cluster, "voter-0")
    show.check_promises()


def kill_command_and_leader(show, command, leader):
    command.send_signal(signal.SIGSTOP)
    with faults.kill_nodes(show, [leader]):
        command.kill()


def test_interrupted_replacement_is_repeated_after_an_election(unstarted_show, show, spare, scale):
    cluster = show.cluster
    for delay_ms in INTERRUPT_DELAYS_MS[: 4 * scale.repeat_count]:
        leader, (name, *_), _ = wait_for_leadership(cluster)
        with start_replacement(cluster, name, spare) as command:
            time.sleep((FAILURE_DETECTION_MS + delay_ms) / 1000)
            kill_command_and_leader(show, command, leader)
        assert command.returncode in (0, -signal.SIGKILL)
        show.workload.wait_for_acknowledgements()
        replace_node(cluster, name, "--with", spare)
        with faults.kill_nodes(show, [spare, name]):
            show.workload.wait_for_acknowledgements()
        restore_node(cluster, name)
    show.check_promises()


def test_replacement_interrupted_after_its_commit_is_repeated(unstarted_show, show, spare):
    cluster = show.cluster
    leader, (name, *_), _ = wait_for_leadership(cluster)
    host, port = get_maintenance_address(cluster, spare)
    # The command cannot finish without the status of the moved voter.
    with network.drop_packets([f"ip daddr {host} tcp dport != {port}"]):
        with start_replacement(cluster, name, spare) as command:
            wait_until(lambda: f" of {name}" in cluster.get_log_path(spare).read_text(), "the move")
            kill_command_and_leader(show, command, leader)
    assert command.returncode == -signal.SIGKILL
    replace_node(cluster, name, "--with", spare)
    restore_node(cluster, name)
    show.check_promises()


def list_kept_requests(record, cut_ns, replacement_ns):
    """The cues and cancels that were in progress at the cut and have run, in log order."""
    requests = []
    for attempts in record.group_attempts().values():
        final = next((attempt for attempt in attempts if attempt.is_released), None)
        if final and attempts[0].sent_at_ns < cut_ns and final.replied_at_ns >= replacement_ns:
            requests.append(final.request | final.reply)
    return sorted(requests, key=lambda request: request["log_index"])


def assert_frames_match(record, ticks, kept_requests, replacement_tick):
    """The old sink has released a prefix of `kept_requests`, each on the frame of its reply."""
    released = {
        item.request_id: item.request | item.reply for item in record.attempts if item.is_released
    }
    kept_ids = {request["request_id"] for request in kept_requests}
    early_lines = [line for line in record.execution_lines if line["request_id"] not in kept_ids]
    # Only the old sink can have shown an acknowledged cue with a frame before the replacement.
    shown_counts = [
        index + 1
        for index, request in enumerate(kept_requests)
        if "actions" in request
        and request["status"] == "acknowledged"
        and request["assigned_frame"] <= replacement_tick
    ]
    violations = []
    for count in range(max(shown_counts, default=0), len(kept_requests) + 1):
        lines = early_lines + [item for item in kept_requests[:count] if "actions" in item]
        for index, request in enumerate(kept_requests):
            if target := released.get(request.get("target_request_id")):
                lines = [line for line in lines if line["request_id"] != target["request_id"]]
                if index >= count and target not in kept_requests[count:]:
                    lines.append(target)
        lines.sort(key=lambda line: (line["assigned_frame"], line["log_index"]))
        violations.append(next(check_content(replace(record, execution_lines=lines), ticks), None))
        if violations[-1] is None:
            return
    pytest.fail(str(violations))


def check_old_sink(record, old_rows, cut_ns, replacement_ns):
    """The old sink must play on until `replacement_ns`, and show no release of the new one."""
    early_ids = {
        attempt.request_id
        for attempt in record.attempts
        if attempt.is_released and attempt.replied_at_ns < replacement_ns
    }
    lines = [
        line
        for line in record.execution_lines
        if line["assigned_frame"] < record.rows[0].tick or line["request_id"] in early_ids
    ]
    record = replace(record, rows=old_rows, execution_lines=lines)
    ticks = build_ticks(record)
    early_ticks = [tick for tick in ticks if tick.closed_at_ns < replacement_ns]
    assert early_ticks[0].closed_at_ns < cut_ns and ticks[-1].closed_at_ns > replacement_ns
    assert not analyze_continuity(record, early_ticks).violations
    for check in (check_tick_order, check_agreement, check_epochs):
        assert not list(check(record, ticks))
    kept_requests = list_kept_requests(record, cut_ns, replacement_ns)
    assert_frames_match(record, ticks, kept_requests, early_ticks[-1].number)


def test_old_sink_returns_after_an_election(unstarted_show, show, spare):
    cluster = show.cluster
    leader, followers, _ = wait_for_leadership(cluster)
    old_directory = cluster.directory.with_name("old sink")
    shutil.copytree(
        cluster.directory, old_directory, ignore=shutil.ignore_patterns("data", "media")
    )
    (old_directory / "data").mkdir()
    (old_directory / "data/sink").symlink_to(cluster.directory / "data/sink")
    # The old sink keeps the old leader and one player of each surface.
    with faults.isolate_nodes(show, ["sink", leader, *cluster.players[::2]]):
        cut_ns = time.monotonic_ns()
        for voter in followers:
            cluster.wait_for_status(
                lambda status: status["leader"] in followers and not status["presenting"],
                "a new leader without a sink",
                voter,
            )
        replacement_ns = time.monotonic_ns()
        with network.cut_both_ways(cluster.get_hosts(["sink", leader]), [OBSERVER_HOST]):
            replace_node(cluster, "sink", "--with", spare)
        processes = cluster.processes
        processes["sink"], processes[spare] = processes[spare], processes["sink"]
        show.workload.wait_for_acknowledgements()
        # The spare is on the side of the majority, so it has only the other players.
        for state, player in zip(cluster.get_status()["surfaces"], cluster.players[1::2]):
            assert {state["on_air"], state["standby"]} <= {player, None}, state
    show.check_promises()
    _, *lines = run_cuelock("export", "frames", old_directory).stdout.splitlines()
    old_rows = [parse_row(line.split(",")) for line in lines]
    check_old_sink(show.record, old_rows, cut_ns, replacement_ns)
