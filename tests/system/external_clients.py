"""Tests with npm packages and OLA. Only `scripts/test clients` runs them, and installs those."""

import json
import os
import re
import signal
import socket
import subprocess
from contextlib import ExitStack, closing

import pytest

from harness.cluster import BINARY, REPOSITORY
from harness.desks import DESK_HOST, DeskCluster
from harness.dmx import encode_layer
from harness.protocols import iterate_in_real_time, list_cue_numbers, list_final_levels
from harness.waiting import wait_until

OLA_RPC_PORT = 9010

OSC_SCRIPT = """
const osc = require("osc");
const [transport, address, port, number] = process.argv.slice(1);
const client = transport === "udp"
  ? new osc.UDPPort({localPort: 0, remoteAddress: address, remotePort: Number(port)})
  : new osc.TCPSocketPort({address, port});
client.on("ready", () => {
  client.send({address: "/alwaysReply", args: [1]});
  const packets = [{address: "/go", args: [number]}, {address: "/cue/40/start", args: [true]}];
  client.send({timeTag: osc.timeTag(0.5), packets});
});
client.on("message", (message) => { console.log(message.args[0]); process.exit(); });
client.open();
"""

MAMSC_SCRIPT = """
const client = require("mamsc").out(6004, process.argv[1]);
client.goto(5).goto(7, 0.1, 53).off().fader(100, 2.1).goto(0).pause();
setTimeout(() => {}, 200);
"""

DROP_FRAME_SCRIPT = """
const Timecode = require("smpte-timecode");
const labels = [];
for (let frame = 0; frame < 24 * 107892; ++frame) {
  labels.push(Timecode(frame, 29.97, true).toString());
}
console.log(labels.join("\\n"));
"""


def run_node(script, *arguments):
    environment = os.environ | {"NODE_PATH": str(REPOSITORY / "build/clients/node_modules")}
    command = ["node", "--eval", script, *map(str, arguments)]
    return subprocess.check_output(command, env=environment, text=True, timeout=120)


def start_olad(request, config_directory):
    # olad refuses to run with user id 0.
    options = ["--no-http", "--no-register-with-dns-sd", "--config-dir", config_directory]
    daemon = subprocess.Popen(["unshare", "--map-user=1", "olad", *options])
    request.addfinalizer(daemon.kill)
    wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", OLA_RPC_PORT)) == 0, "olad")


def test_npm_osc_over_udp_and_slip(start_controlled_cluster):
    cluster = start_controlled_cluster()
    for number, transport in enumerate(["udp", "tcp"], start=1):
        reply = json.loads(run_node(OSC_SCRIPT, transport, *cluster.get_osc_address(), number))
        assert reply["status"] == "ok"
        assert 3 < reply["data"]["assigned_frame"] - reply["data"]["received_frame"] <= 31
    cluster.wait_for_frame(reply["data"]["assigned_frame"])
    assert list_cue_numbers(cluster.finish_show()) == ["1", "40", "2", "40"]


def test_npm_mamsc(start_controlled_cluster):
    cluster = start_controlled_cluster(
        'msc = [{voter = "voter-0", port = 6004, faders = [{executor = 3, surfaces = "all"}]}]'
    )
    run_node(MAMSC_SCRIPT, cluster.nodes["voter-0"]["host"])
    cluster.wait_for_status(lambda status: status["paused"], "a pause", "voter-0")
    cues = cluster.finish_show()
    assert list_cue_numbers(cues) == ["5", "7", "8"]
    assert list_final_levels(cues) == {0: 1}


def test_every_drop_frame_label_of_a_day_agrees_with_npm_smpte_timecode():
    labels = subprocess.check_output(BINARY.with_name("print_drop_frame_labels"), text=True)
    for label, expected in zip(labels.split(), run_node(DROP_FRAME_SCRIPT).split(), strict=True):
        assert label == expected


def test_ola_timecode_broadcasts_at_each_rate(request, start_controlled_cluster, tmp_path):
    # Both ends of this link are inside the test's network namespace.
    commands = """link add lighting type veth peer name unused
        address add 192.0.2.1/24 broadcast + dev lighting
        link set unused up
        link set lighting up"""
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    cluster = start_controlled_cluster(
        """allowed_sources = "192.0.2.0/24"
        [[control.timecode]]
        voter = "voter-0"
        source = "main"
        protocol = "artnet"
        broadcast = "192.0.2.255"
        """
    )
    start_olad(request, tmp_path / "ola")

    rates = {"FILM": "24", "EBU": "25", "DF": "29.97df", "SMPTE": "30"}
    for hour, (ola_name, rate) in enumerate(rates.items()):
        expected = {"position": f"0{hour}:12:34{';' if ola_name == 'DF' else ':'}20", "rate": rate}

        def send_until_confirmed():
            subprocess.run(["ola_timecode", "--format", ola_name, f"{hour}:12:34:20"], check=True)
            sources = cluster.get_status("voter-0")["timecode"]
            return sources and expected.items() <= sources[0].items()

        wait_until(send_until_confirmed, f"timecode {expected}")


def patch_ola_outputs(protocols):
    devices = subprocess.check_output("ola_dev_info", text=True)
    for index, protocol in enumerate(protocols):
        name = {"artnet": "ArtNet", "sacn": "E1.31"}[protocol]
        device = re.search(rf"Device (\d+): {name}", devices)[1]
        port = protocols[:index].count(protocol)
        subprocess.run(f"ola_patch -d {device} -p {port} -u {index + 1}".split(), check=True)


# OLA has only four Art-Net outputs.
@pytest.mark.parametrize("protocols", [["sacn"] * 8, ["artnet"] * 4 + ["sacn"] * 4])
def test_ola_sends_8_universes_at_44_hz_through_the_failure_of_the_leader(
    request, cluster_directory, tmp_path, protocols
):
    """Universe n has layers 2n - 2 and 2n - 1. Each packet moves both levels, and the universes
    take turns to change both clips."""
    packet_count, packets_per_change = 440, 16
    patches = [
        f"{{protocol = '{protocol}', universe = {index + 1}, address = 1, surfaces = 'all', "
        f"layer = {2 * index}, layer_count = 2}}"
        for index, protocol in enumerate(protocols)
    ]
    with closing(DeskCluster(cluster_directory)) as cluster, ExitStack() as stack:
        cluster.start_desk_show(
            f"broadcast_addresses = ['255.255.255.255']\ndmx = [{', '.join(patches)}]"
        )
        (tmp_path / "ola-artnet.conf").write_text(
            f"ip = {DESK_HOST}\nalways_broadcast = true\nuse_limited_broadcast = true\n"
        )
        (tmp_path / "ola-e131.conf").write_text(f"ip = {DESK_HOST}\noutput_ports = 8\n")
        subprocess.run("ip route add 255.255.255.255 dev bridge1".split(), check=True)
        start_olad(request, tmp_path)
        patch_ola_outputs(protocols)
        commands = [["ola_streaming_client", "-u", str(index + 1)] for index in range(8)]
        clients = [
            stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0))
            for command in commands
        ]
        leader = cluster.wait_for_leader()
        # A voter listens for 1.1 s before it follows a desk.
        cluster.wait_for_frame(66)
        clips, expected_plays = [0] * 8, [[] for _ in range(8)]
        for number in iterate_in_real_time(packet_count, 1 / 44):
            if number == packet_count // 2:
                cluster.signal_nodes([leader], signal.SIGKILL)
            for index, client in enumerate(clients):
                if number > 22 and number % packets_per_change == 2 * index:
                    clips[index] = clips[index] % 3 + 1
                    expected_plays[index].append([f"asset-{clips[index]}"] * 2)
                channels = encode_layer(clips[index], level=100 * number) * 2
                client.stdin.write(",".join(map(str, channels)).encode() + b"\n")
        cluster.end_nodes([leader], signal.SIGKILL)
        cues = cluster.finish_show()

    plays = [[] for _ in range(8)]
    for cue in cues:
        if actions := [action for action in cue["actions"] if action["type"] == "play"]:
            plays[actions[0]["layer"] // 2].append([action["asset"] for action in actions])
    assert plays == expected_plays
    levels = {layer: round(level * 65535) for layer, level in list_final_levels(cues).items()}
    assert levels == dict.fromkeys(range(16), 100 * (packet_count - 1))
    print(f"changes={sum(map(len, plays))} cues={len(cues)}")
