"""A desk sends each MSC GO to three voters of a console group while voters fail."""

import itertools
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from checker.record import Attempt, ListCue
from harness import faults
from harness.cluster import run_cuelock
from harness.msc import GO, encode_msc
from harness.show_generator import format_show

MSC_PORT = 6004
GO_INTERVAL_S = 0.03


def test_grouped_gos_fire_once_under_mixed_faults(unstarted_show, scale):
    show, cluster, record = unstarted_show, unstarted_show.cluster, unstarted_show.record
    voters, is_stopping = cluster.voters[:3], threading.Event()
    with (cluster.directory / "cluster.toml").open("a") as cluster_file:
        for voter in voters:
            cluster_file.write(
                f"[[control.msc]]\n{voter = }\nconsole = {voter!r}\nport = {MSC_PORT}\n"
            )
    record.cue_lists = {"main": [ListCue(str(number), []) for number in range(1, 20_000)]}
    (cluster.directory / "show.toml").write_text(format_show(record.cue_lists, voters))
    show.start_load()
    run_cuelock("show", "load", "--cluster", cluster.directory)

    def send_gos():
        request = {"operations": [{"verb": "go", "list": "main"}]}
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for number in itertools.count(1):
                if is_stopping.wait(GO_INTERVAL_S):
                    return number - 1
                now_ns = time.monotonic_ns()
                record.unanswered_attempts.append(Attempt(None, request, now_ns, now_ns, None))
                for host in cluster.get_hosts(voters):
                    sender.sendto(encode_msc(GO, b"%d" % number), (host, MSC_PORT))

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(send_gos)
        try:
            faults.inject_random_faults(show, 6, scale.random_fault_count // 3)
        finally:
            is_stopping.set()
    show.check_promises()
    numbers = [int(line["cue_number"]) for line in record.list_cue_lines]
    show.figures.update(gos_sent=future.result(), gos_fired=len(numbers))
    assert len(set(numbers)) == len(numbers), f"a GO fired twice: {numbers}"
    assert len(numbers) >= max(10, future.result() // 2)
