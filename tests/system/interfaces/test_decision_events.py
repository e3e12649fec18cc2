"""The `decisions` events of a WebSocket agree with the replies while other nodes fail."""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import faults
from harness.waiting import wait_until
from harness.websocket_client import WebSocketClient

COMPARED_FIELDS = ("status", "reason", "log_index", "assigned_frame", "unconfirmed_surfaces")
LAST_CONSOLE = "last"


def receive_decisions(client):
    """Reads until the decision for `LAST_CONSOLE`."""
    decisions = []

    def has_last_decision():
        decisions.extend(client.receive_message("decisions")["decisions"])
        return any(decision["console"] == LAST_CONSOLE for decision in decisions)

    wait_until(has_last_decision, f"the decision for console {LAST_CONSOLE}")
    return decisions


def select_fields(result):
    return {field: result.get(field) for field in COMPARED_FIELDS}


def test_decisions_are_complete_ordered_and_final(show):
    cluster, decisions = show.cluster, []
    voter = cluster.wait_for_leader()
    with ThreadPoolExecutor(1) as executor, WebSocketClient(cluster, voter) as client:
        client.authenticate(cluster.token)
        client.send_message("subscribe", topics=["decisions"])
        for inject_fault, name in [
            (faults.drop_outgoing_packets, voter),
            (faults.erase_nodes, None),
            (faults.kill_nodes, "sink"),
        ]:
            future = executor.submit(receive_decisions, client)
            other_voters = [item for item in cluster.list_voters_leader_first() if item != voter]
            with inject_fault(show, [name or other_voters[0]]):
                time.sleep(0.3)
            cluster.wait_for_redundancy()
            show.send_play_cue(cluster.surfaces, console=LAST_CONSOLE)
            decisions += future.result()
    show.check_promises()

    indexes = [decision["log_index"] for decision in decisions if "log_index" in decision]
    assert indexes == sorted(set(indexes)), "the decisions are repeated or out of log order"
    replies = {item.request_id: item.reply for item in show.record.attempts if item.is_final}
    for decision in decisions:
        assert select_fields(decision) == select_fields(replies[decision["request_id"]])
    reply_indexes = {reply.get("log_index") for reply in replies.values()}
    assert reply_indexes & set(range(indexes[0], indexes[-1] + 1)) == set(indexes)
