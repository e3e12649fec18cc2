"""Pipelined HTTP and WebSocket requests are logged in the order sent, despite elections."""

import itertools
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from harness import network
from harness.leadership import wait_for_election, wait_for_leadership
from harness.pipelining import PIPELINE_TYPES

WINDOW_REQUEST_COUNT = 40
REQUEST_INTERVAL_S = 0.004
MIN_ACKNOWLEDGED_COUNT = 100
LOSS_PERCENT = 10


def run_console(cluster, pipeline_type, voter, is_stopping):
    """Sends cues, arrays and transport commands. Returns their results in the order sent."""
    console = f"{pipeline_type.__name__}-{voter}"
    generator, request_ids, results = random.Random(console), [], []
    actions = [{"type": "stop", "surfaces": "all", "layer": 0}]

    def make_request(**fields):
        request_ids.append(f"{console}-{len(request_ids)}")
        return {"request_id": request_ids[-1], "console": console, **fields}

    with closing(pipeline_type(cluster, voter)) as pipeline:
        while not is_stopping.is_set():
            for kind in generator.choices(["cue", "array", "command"], k=WINDOW_REQUEST_COUNT):
                if kind == "cue":
                    # 200 actions need more than one datagram.
                    cue = make_request(actions=actions * generator.choice([1, 1, 1, 200]))
                    pipeline.send_request("/v1/cues", cue)
                elif kind == "array":
                    cues = [make_request(actions=actions) for _ in range(5)]
                    pipeline.send_request("/v1/cues", cues)
                else:
                    pipeline.send_request("/v1/resume", make_request())
                time.sleep(REQUEST_INTERVAL_S)
            for reply in pipeline.receive_replies():
                results += reply if isinstance(reply, list) else [reply]
    assert [result["request_id"] for result in results] == request_ids
    return results


def force_election(cluster, is_leader_paused):
    leadership = wait_for_leadership(cluster)
    leader, followers = leadership.leader, leadership.followers

    def wait_for_new_leader():
        wait_for_election(cluster, leadership)
        cluster.wait_for_status(lambda status: status["leader"] in followers, "a new leader")

    if is_leader_paused:
        cluster.signal_nodes([leader], signal.SIGSTOP)
        wait_for_new_leader()
        cluster.signal_nodes([leader], signal.SIGCONT)
    else:
        with network.cut_both_ways(cluster.get_hosts([leader]), cluster.get_hosts(followers)):
            wait_for_new_leader()


def test_requests_keep_their_order_under_loss_and_elections(start_controlled_cluster, scale):
    cluster = start_controlled_cluster(voter_count=3)
    consoles = list(itertools.product(PIPELINE_TYPES, cluster.voters))
    is_stopping = threading.Event()
    with ThreadPoolExecutor(len(consoles)) as executor:
        futures = [executor.submit(run_console, cluster, *item, is_stopping) for item in consoles]
        try:
            with network.lose_packets(cluster.get_hosts(cluster.voters), LOSS_PERCENT):
                for index in range(scale.random_fault_count):
                    time.sleep(0.2)
                    force_election(cluster, is_leader_paused=index % 2 == 0)
        finally:
            is_stopping.set()
    cluster.wait_for_redundancy()
    lines = cluster.finish_show("--transport")
    log_indexes = {line["request_id"]: line["log_index"] for line in lines}
    assert len(log_indexes) == len(lines), "a request ran twice"
    for future in futures:
        results = future.result()
        acknowledgements = [result for result in results if result["status"] == "acknowledged"]
        assert len(acknowledgements) >= MIN_ACKNOWLEDGED_COUNT
        for result in acknowledgements:
            assert log_indexes.get(result["request_id"]) == result["log_index"], result
        for result in results:
            assert result["status"] != "refused" or result["request_id"] not in log_indexes, result
        logged_results = [result for result in results if "log_index" in result]
        for previous, result in itertools.pairwise(logged_results):
            assert previous["log_index"] < result["log_index"], (previous, result)
