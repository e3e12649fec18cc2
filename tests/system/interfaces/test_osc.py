"""OSC senders drive a cluster."""

import json
import signal
import socket
import subprocess
import time
from pathlib import Path

from harness.machines import run_ip
from harness.protocols import (
    OscClient,
    add_length_prefix,
    decode_osc,
    encode_bundle,
    encode_osc,
    iterate_in_real_time,
    list_cue_numbers,
    list_final_levels,
)
from harness.waiting import wait_until

PLAY = "actions = [{type = 'play', surfaces = 'all', asset = 'asset-0'}]"
SHOW = f"""console_groups = [{{name = "lighting", consoles = ["main", "backup"]}}]
[[lists]]
name = "main"
cues = [{{number = 1, {PLAY}}},
        {{number = 2, continuation = "auto-continue", post_wait = 1.5, {PLAY}}},
        {{number = 3, {PLAY}}}]
"""


def connect_tcp(cluster, source_host="127.0.0.1"):
    client = OscClient(cluster.get_osc_address(), source_host, socket.SOCK_STREAM)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return client


def test_oscsend_fires_cues_over_udp_and_tcp(start_controlled_cluster):
    cluster = start_controlled_cluster()
    host, port = cluster.get_osc_address()
    for protocol, arguments, playhead_index in [
        ("udp", "/go", 1),
        ("udp", "/go f 0", 1),
        ("udp", "/eos/out/active/cue/1/9 f 1", 1),
        ("udp", "/cue/20.000/start", 1),
        ("udp", "/eos/out/event/cue/1/5/fire s Label", 5),
        ("tcp", "/workspace/1/go s 7", 7),
    ]:
        subprocess.run(
            ["oscsend", f"osc.{protocol}://{host}:{port}", *arguments.split()], check=True
        )
        cluster.wait_for_playhead(playhead_index)
    assert list_cue_numbers(cluster.finish_show()) == ["1", "20", "5", "7"]


def test_double_end_slip_in_one_write_and_byte_by_byte(start_controlled_cluster):
    cluster = start_controlled_cluster()
    frames = [b"\xc0" + encode_osc(f"/go/{number}") + b"\xc0" for number in range(1, 5)]
    client = connect_tcp(cluster)
    client.sendall(frames[0] + frames[1])
    cluster.wait_for_playhead(2)
    for byte in frames[2] + frames[3]:
        client.sendall(bytes([byte]))
        time.sleep(0.001)
    cluster.wait_for_playhead(4)
    assert list_cue_numbers(cluster.finish_show()) == ["1", "2", "3", "4"]


def test_leaked_connections_and_unread_replies_lose_no_go(start_controlled_cluster):
    cluster = start_controlled_cluster()
    console = connect_tcp(cluster)
    leaked = [connect_tcp(cluster, "127.0.0.2") for _ in range(40)]
    assert leaked[0].recv(1) == b""
    console.sendall(add_length_prefix(encode_osc("/thump")) * 100_000)
    console.sendall(add_length_prefix(encode_osc("/go")))
    cluster.wait_for_playhead(1)
    assert decode_osc(console.recv(200)[4:])[1]["data"] == "thump"


def test_main_and_backup_fire_once_and_strangers_never(start_controlled_cluster):
    control_table = """allowed_sources = ["127.0.0.1"]
        consoles = {main = "127.0.0.11", backup = "127.0.0.12"}"""
    cluster = start_controlled_cluster(control_table, SHOW, voter_count=3)
    stranger = cluster.connect_osc(source_host="127.0.0.13")
    for _ in range(100):
        stranger.send_message("/go/3")
    cluster.wait_for_log_text("dropped input from 127.0.0.13")
    assert connect_tcp(cluster, "127.0.0.13").recv(1) == b""

    consoles = [cluster.connect_osc(f"voter-{index}", f"127.0.0.1{index}") for index in (1, 2)]
    for index in iterate_in_real_time(2, 0.002):
        consoles[index].send_message("/go")
    reasons = {console.receive_value("/reply/go")["data"].get("reason") for console in consoles}
    assert reasons == {None, "duplicate_go"}
    cluster.wait_for_playhead(1)
    assert list_cue_numbers(cluster.finish_show()) == ["1"]
    assert cluster.get_log_path("voter-0").read_text().count("dropped input") <= 20


def test_a_second_go_does_not_toggle_and_panic_starts_nothing(start_controlled_cluster):
    cluster = start_controlled_cluster(show_text=SHOW)
    client = cluster.connect_osc()
    results = [client.request_result(address) for address in ("/go/1", "/go/1", "/go/2", "/panic")]
    cluster.wait_for_frame(results[2]["assigned_frame"] + 90)
    assert list_cue_numbers(cluster.finish_show()) == ["1", "1", "2"]


def test_bundles_are_atomic_and_one_time_tag_is_one_frame(start_controlled_cluster):
    cluster = start_controlled_cluster()
    client = cluster.connect_osc()
    client.send(encode_bundle([encode_osc("/go/1"), encode_osc("/go/99")]))
    assert client.receive_value("/reply/go/1")["data"]["reason"] == "unknown_cue"

    unix_time = time.time() + 1.5
    play = encode_osc("/surface/surface-?/layer/3/play", "asset-2")
    client.send(encode_bundle([encode_osc("/go/2"), play], unix_time))
    result = client.receive_value("/reply/go/2")["data"]
    assert (
        (unix_time - time.time()) * 60 <= result["assigned_frame"] - result["received_frame"] <= 91
    )
    frames = []
    # Of two tags half a frame apart, at least one is clear of a frame boundary.
    for offset_s in (0, 1 / 120):
        for _ in iterate_in_real_time(5, 0.004):
            client.send(encode_bundle([encode_osc("/go/3")], unix_time + offset_s))
        replies = [client.receive_value("/reply/go/3")["data"] for _ in range(5)]
        frames.append({reply["assigned_frame"] for reply in replies})
    assert min(map(len, frames)) == 1
    cluster.wait_for_frame(result["assigned_frame"])
    cues = cluster.finish_show()
    assert "1" not in list_cue_numbers(cues)
    bundle_frames = [
        cue["assigned_frame"] for cue in cues if cue["log_index"] == result["log_index"]
    ]
    assert bundle_frames == [result["assigned_frame"]] * 2


def test_bundles_dated_a_year_ahead_are_refused_in_constant_memory(start_controlled_cluster):
    cluster = start_controlled_cluster()
    client = cluster.connect_osc()
    bundle = encode_bundle([encode_osc("/go")] * 20, time.time() + 365 * 86400)
    memory_path = Path(f"/proc/{cluster.processes['voter-0'].pid}/statm")
    resident_page_counts = []
    for bundle_count in (100, 20_000):
        for _ in range(bundle_count):
            client.send(bundle)
            assert "the limit is 60 s" in client.receive_value("/reply/go")["data"]["message"]
        resident_page_counts.append(int(memory_path.read_text().split()[1]))
    assert resident_page_counts[1] - resident_page_counts[0] < 256
    assert cluster.finish_show() == []


def test_feedback_shows_the_playhead_mute_and_a_go_without_quorum(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    panel = cluster.connect_osc()

    def wait_for_feedback(name, expected):
        wait_until(
            lambda: panel.receive_value(f"/cuelock/{name}") == expected, f"{name} {expected}"
        )

    panel.send_message("/updates", 1)
    wait_for_feedback("go_refused", 0)
    panel.send_message("/go/4")
    wait_for_feedback("list/main/next/label", "Scene 5")
    cluster.end_nodes(["voter-1", "voter-2"], signal.SIGKILL)
    console = OscClient(cluster.get_osc_address(), "127.0.0.2")
    assert console.request_result("/go")["status"] in ("refused", "unconfirmed")
    wait_for_feedback("go_refused", 1)
    cluster.wait_for_log_text("go from 127.0.0.2 was not acknowledged")
    console.send_message("/mute")
    wait_for_feedback("muted", 1)


def test_sixteen_faders_at_44_hz_are_coalesced_beside_gos(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    client = OscClient(cluster.get_osc_address())
    first_frame = cluster.get_status()["show_frame"]
    for step in iterate_in_real_time(88, 1 / 44):
        for layer in range(16):
            client.send_message(f"/surface/all/layer/{layer}/level", (step + layer) / 200)
        if step % 8 == 7:
            client.send_message(f"/go/{step // 8 + 1}")
    cluster.wait_for_playhead(11)
    cues = cluster.finish_show()
    assert list_cue_numbers(cues) == [str(number) for number in range(1, 12)]
    assert list_final_levels(cues) == {layer: (87 + layer) / 200 for layer in range(16)}
    assert len(cues) - 11 <= cues[-1]["assigned_frame"] - first_frame


def test_offline_subscribers_cost_no_reply(start_controlled_cluster):
    cluster = start_controlled_cluster('allowed_sources = ["127.0.0.1", "192.0.2.0/24"]')
    subscriber_hosts = [f"192.0.2.{number}" for number in range(10, 40)]
    for host in subscriber_hosts:
        run_ip(f"address add {host}/32 dev lo")
        with OscClient(cluster.get_osc_address(), host) as subscriber:
            subscriber.send_message("/updates", 1)
            subscriber.request_result("/thump")
    # The hosts move to a link on which nothing answers ARP, so their feedback stays queued.
    run_ip("link add offline up type veth peer name offline-peer")
    run_ip("link set offline-peer up")
    Path("/proc/sys/net/ipv4/conf/offline/route_localnet").write_text("1")
    run_ip("route add 192.0.2.0/24 dev offline")
    for host in subscriber_hosts:
        run_ip(f"address delete {host}/32 dev lo")

    with OscClient(cluster.get_osc_address()) as console:
        # The kernel empties each queue after 3 s.
        for _ in iterate_in_real_time(60, 0.05):
            assert console.request_result("/thump") == "thump"
    neighbors = subprocess.run(["ip", "neighbor"], capture_output=True, text=True).stdout
    assert all(host in neighbors for host in subscriber_hosts)


def test_feedback_has_the_layers_of_one_surface(start_controlled_cluster):
    cluster = start_controlled_cluster()
    play = {"type": "play", "asset": "asset-2", "position_frames": 120}
    actions = [play, {"type": "pause"}, {"type": "level", "level": 0.25}]
    cue = {"actions": [action | {"surfaces": "surface-1", "layer": 3} for action in actions]}
    cluster.run_command("cue", "--file", "-", stdin_text=json.dumps(cue))
    expected = {"asset": "asset-2", "level": 25, "position": 2, "remaining": 8}
    values = {}
    with OscClient(cluster.get_osc_address()) as panel:
        panel.send_message("/updates/surface/surface-1")

        def receive_expected_values():
            address, value = decode_osc(panel.recv(65536))
            values[address.removeprefix("/cuelock/surface/surface-1/layer/3/")] = value
            return expected.items() <= values.items()

        wait_until(receive_expected_values, f"the feedback {expected}")
