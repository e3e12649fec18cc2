"""Every voter receives a desk's DMX, over a bridge."""

import signal
import zipfile
from contextlib import closing
from xml.etree import ElementTree

import pytest

from harness import dmx
from harness.cluster import REPOSITORY
from harness.desks import Desk, DeskCluster
from harness.waiting import wait_until

BROADCAST_HOST = "10.1.255.255"


def encode_channels(clips, level):
    return b"\xff\xff" + b"".join(dmx.encode_layer(clip, level) for clip in clips)


class DmxDesk(Desk):
    """Sends the master, and then layers 0 and 1 of all surfaces."""

    def __init__(self, cluster, protocol):
        super().__init__(BROADCAST_HOST if protocol == "artnet" else "239.255.1.2")
        self.cluster = cluster
        self.protocol = protocol
        self.sequence = 0

    def send_channels(self, channels, hosts=()):
        """With `hosts`, only they receive the packet."""
        self.sequence = self.sequence % 255 + 1
        if self.protocol == "artnet":
            packet, port = dmx.encode_art_dmx(258, channels, self.sequence), dmx.ARTNET_PORT
        else:
            packet, port = dmx.encode_sacn(258, channels, self.sequence), dmx.SACN_PORT
        for host in hosts or [self.destination_host]:
            self.sendto(packet, (host, port))

    def send_clips(self, clips, voter, level=65535):
        """Repeats the packet until `voter` shows its effect."""

        def has_effect():
            self.send_channels(encode_channels(clips, level))
            _, body = self.cluster.send_http_request(voter, "GET", "/v1/layers")
            layers = body["surfaces"][-1]["layers"] if "surfaces" in body else []
            shown = [(layer["asset"], round(layer["level"] * 65535)) for layer in layers]
            return shown == [(f"asset-{clip}", level) for clip in clips]

        wait_until(has_effect, f"the clips {clips} at the level {level} on {voter}")


@pytest.mark.parametrize("protocol", ["artnet", "sacn"])
def test_each_change_fires_once_through_packet_loss_and_a_restarted_voter(
    cluster_directory, protocol
):
    patch = f"protocol = '{protocol}', universe = 258, surfaces = 'all'"
    with closing(DeskCluster(cluster_directory)) as cluster, DmxDesk(cluster, protocol) as desk:
        cluster.start_desk_show(
            f"""broadcast_addresses = ['{BROADCAST_HOST}']
            dmx = [{{{patch}, address = 1, master = true}},
                   {{{patch}, address = 3, layer_count = 2}}]"""
        )
        leader, follower, observer = cluster.list_voters_leader_first()
        desk.send_clips([1, 2], observer)
        desk.send_clips([1, 2], observer, level=1000)
        desk.send_clips([3, 1], observer, level=2000)
        # The observer loses the packet between two changes.
        hosts = [cluster.nodes[voter]["host"] for voter in (leader, follower)]
        desk.send_channels(encode_channels([2, 1], 2000), hosts)
        desk.send_clips([2, 2], observer, level=2000)
        cluster.end_nodes([leader], signal.SIGKILL)
        desk.send_clips([1, 3], observer, level=3000)
        cluster.start_nodes([leader])
        cluster.wait_for_redundancy()
        # The restarted voter's first packet, after its 1.1 s of listening, differs from its state.
        cluster.wait_for_frame(cluster.get_status()["show_frame"] + 66)
        desk.send_clips([1, 3], leader, level=4000)
        desk.send_clips([1, 1], leader, level=5000)
        # Every voter loses the packet that selects clip 2, just before a panic.
        desk.sequence += 1
        _, reply = cluster.send_http_request(observer, "POST", "/v1/panic", {})
        assert reply["status"] == "acknowledged"
        logs = [cluster.get_log_path(voter) for voter in (leader, follower, observer)]

        def is_correction_refused():
            desk.send_channels(encode_channels([2, 1], 5000))
            return any("clip 2 is not started" in log.read_text() for log in logs)

        wait_until(is_correction_refused, "the refusal of the correction")
        cues = cluster.finish_show()
    plays = [[a["asset"][-1] for a in cue["actions"] if a["type"] == "play"] for cue in cues]
    assert ["".join(assets) for assets in plays if assets] == ["12", "31", "2", "2", "13", "1"]
    actions = cues[plays.index(["3", "1"])]["actions"]
    assert [action["type"] for action in actions] == ["play", "play", "level", "level"]


def test_fixture_file_has_the_channels_of_each_mode():
    with zipfile.ZipFile(REPOSITORY / "examples/Cuelock@Layer.gdtf") as archive:
        description = ElementTree.fromstring(archive.read("description.xml"))
    offsets = {
        mode.get("Name"): [channel.get("Offset") for channel in mode.iter("DMXChannel")]
        for mode in description.iter("DMXMode")
    }
    assert offsets == {"Layer": ["1,2", "3,4", "5", "6", "7"], "Master": ["1,2"]}
    transport = description.find(".//DMXChannel[@Offset='5']")
    sets = [(entry.get("Name"), entry.get("DMXFrom")) for entry in transport.iter("ChannelSet")]
    assert sets == [("Play", "0/1"), ("Pause", "85/1"), ("Stop", "170/1")]
