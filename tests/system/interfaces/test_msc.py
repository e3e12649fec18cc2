"""MIDI Show Control senders drive a cluster."""

import os
import signal
import socket

import mido

from harness.msc import GO, RESET, SET, encode_msc
from harness.protocols import LOOPBACK_BROADCAST, list_cue_numbers, list_final_levels


def test_one_midi_stream_carries_msc_and_mtc_and_survives_unplugging(start_controlled_cluster):
    cluster = start_controlled_cluster(
        """msc = [{voter = "voter-0", path = "midi", device_id = 1}]
        timecode = [{voter = "voter-0", path = "midi", protocol = "mtc", source = "main"}]"""
    )
    path = cluster.directory / "midi"
    cluster.wait_for_log_text(f"cannot read {path}")
    for number in (1, 2):
        os.mkfifo(path)
        with path.open("wb", buffering=0) as device:
            device.write(encode_msc(GO, b"9", device_id=2))
            device.write(mido.Message("note_on").bin() + b"\x3c\x7f")
            for byte in encode_msc(GO, b"%d\x001" % number, device_id=1):
                device.write(bytes([byte]) + mido.Message("clock").bin())
            device.write(mido.Message("sysex", data=[0x7F, 0x7F, 1, 1, number, 0, 0, 0]).bin())
            cluster.wait_for_playhead(number)
            cluster.wait_for_timecode(position=f"0{number}:00:00:00")
        path.unlink()
    assert list_cue_numbers(cluster.finish_show()) == ["1", "2"]


def test_a_restarted_voter_does_not_repeat_the_commands_in_a_file(start_controlled_cluster):
    cluster = start_controlled_cluster('msc = [{voter = "voter-0", path = "commands.syx"}]')
    for number in (1, 2):
        with (cluster.directory / "commands.syx").open("ab") as file:
            file.write(encode_msc(GO, b"%d" % number))
        cluster.wait_for_playhead(number)
        # The same file returns after the reader has missed it.
        for source, target in (("commands.syx", "moved.syx"), ("moved.syx", "commands.syx")):
            (cluster.directory / source).rename(cluster.directory / target)
            cluster.wait_for_frame(cluster.get_status()["show_frame"] + 15)
        cluster.end_nodes(["voter-0"], signal.SIGTERM)
        cluster.start_nodes(["voter-0"])
        cluster.wait_for_redundancy()
    assert list_cue_numbers(cluster.finish_show()) == ["1", "2"]
    assert "not acknowledged" not in cluster.get_log_path("voter-0").read_text()


def test_a_grandma_broadcast_to_two_voters_fires_once(start_controlled_cluster):
    control_table = "".join(
        f"""[[control.msc]]
        voter = "voter-{index}"
        console = "ma-{index}"
        port = 6004
        broadcast = "{LOOPBACK_BROADCAST}"
        faders = [{{executor = 3, surfaces = "all", layer = 5}}]
        """
        for index in (1, 2)
    )
    show_text = """console_groups = [{name = "ma", consoles = ["ma-1", "ma-2"]}]
        lists = [{name = "main", cues = [{number = 1}, {number = 2}, {number = 3}]}]"""
    cluster = start_controlled_cluster(control_table, show_text, voter_count=3)
    sender = socket.socket(type=socket.SOCK_DGRAM)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)

    def broadcast_command(command, data):
        message = encode_msc(command, data)
        header = b"GMA\0MSC\0" + (12 + len(message)).to_bytes(4, "little")
        sender.sendto(header + message, (LOOPBACK_BROADCAST, 6004))

    broadcast_command(GO, b"1.000\x001.1")
    cluster.wait_for_playhead(1)
    cluster.end_nodes(["voter-1"], signal.SIGKILL)
    broadcast_command(RESET, b"0.000\x001.1")
    broadcast_command(SET, [2, 1, 0, 0])
    broadcast_command(GO, b"0.000\x001.1")
    cluster.wait_for_playhead(2)
    cues = cluster.finish_show()
    assert list_cue_numbers(cues) == ["1", "2"]
    assert list_final_levels(cues) == {5: 0}
