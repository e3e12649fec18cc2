"""Tests with npm packages and OLA. Only `scripts/test clients` runs them, and installs those."""

import json
import os
import socket
import subprocess

from harness.cluster import BINARY, REPOSITORY
from harness.protocols import list_cue_numbers, list_final_levels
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
    # olad refuses to run with user id 0.
    options = ["--no-http", "--no-register-with-dns-sd", "--config-dir", tmp_path / "ola"]
    daemon = subprocess.Popen(["unshare", "--map-user=1", "olad", *options])
    request.addfinalizer(daemon.kill)
    wait_until(lambda: socket.socket().connect_ex(("127.0.0.1", OLA_RPC_PORT)) == 0, "olad")

    rates = {"FILM": "24", "EBU": "25", "DF": "29.97df", "SMPTE": "30"}
    for hour, (ola_name, rate) in enumerate(rates.items()):
        expected = {"position": f"0{hour}:12:34{';' if ola_name == 'DF' else ':'}20", "rate": rate}

        def send_until_confirmed():
            subprocess.run(["ola_timecode", "--format", ola_name, f"{hour}:12:34:20"], check=True)
            sources = cluster.get_status("voter-0")["timecode"]
            return sources and expected.items() <= sources[0].items()

        wait_until(send_until_confirmed, f"timecode {expected}")
