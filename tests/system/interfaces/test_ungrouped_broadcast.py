"""Two voters receive one MSC broadcast, and the show does not group their consoles."""

import socket

import mido

from harness.protocols import LOOPBACK_BROADCAST, list_cue_numbers


def test_broadcast_to_ungrouped_consoles_fires_once(start_controlled_cluster):
    control_table = "".join(
        f"""[[control.msc]]
        voter = "voter-{index}"
        console = "ma-{index}"
        port = 6004
        broadcast = "{LOOPBACK_BROADCAST}"
        """
        for index in (1, 2)
    )
    show_text = 'lists = [{name = "main", cues = [{number = 1}, {number = 2}]}]'
    cluster = start_controlled_cluster(control_table, show_text, voter_count=3)
    go = mido.Message("sysex", data=[0x7F, 0x7F, 2, 1, 1, *b"1"]).bin()
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        sender.sendto(go, (LOOPBACK_BROADCAST, 6004))
    cluster.wait_for_playhead(1)
    assert list_cue_numbers(cluster.finish_show()) == ["1"]
