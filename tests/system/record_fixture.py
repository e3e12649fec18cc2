"""Records the shows of this release for test_recorded_shows.py, in fixtures/shows.

Usage: /usr/bin/python3 tests/system/record_fixture.py

VERSION.tar.xz has one voter, one sink and stored snapshots. VERSION-pairs.tar.xz has three
voters, two pairs of sinks and a rig change. Add a request for each stored field that is new.
"""

import itertools
import json
import re
import shutil
import signal
import socket
import tarfile
import tempfile
import time
from contextlib import closing
from pathlib import Path

from harness import media, namespace
from harness.cluster import run_cuelock
from harness.operator_commands import stage_assets
from harness.protocols import HOUR_FRAMES, ControlledCluster, encode_artnet, iterate_in_real_time
from harness.timecode_sender import ARTNET_PORT
from harness.waiting import wait_until

CONTROL_TABLE = 'timecode = [{source = "main", voter = "voter-0", protocol = "artnet"}]'
SHOW_TEXT = """version = 1
name = "Fixture"
surface_groups = [{name = "wall", surfaces = "all"}]
canvases = [{name = "front", surfaces = ["surface-0", "surface-1"], columns = 2}]
console_groups = [{name = "desks", consoles = ["main", "backup"]}]
[[lists]]
name = "main"
[[lists.cues]]
number = 1
continuation = "auto-follow"
actions = [{type = "play", surfaces = "wall", layer = 0, asset = "intro", position_frames = 50}]
[[lists.cues]]
number = 2
actions = [{type = "play", surfaces = "wall", layer = 0, asset = "intro", loop = true}]
[[lists.cues]]
number = 3
actions = [{type = "fade", surfaces = "surface-1", layer = 0, opacity = 0.5, duration = 1}]
[[lists]]
name = "canvas"
[[lists.cues]]
number = 1
disabled = true
continuation = "auto-continue"
actions = [{type = "stop", surfaces = "wall", layer = 0}]
[[lists.cues]]
number = 2
actions = [{type = "play", canvas = "front", layer = 3, asset = "intro", loop = true, duration = 1}]
[[lists]]
name = "songs"
timecode_source = "main"
timecode_rate = 25
[[lists.cues]]
number = 101
timecode = "01:00:00:15"
continuation = "auto-continue"
post_wait = 0.3
actions = [{type = "play", surfaces = "wall", layer = 1, asset = "intro", loop = true}]
[[lists.cues]]
number = 102
actions = [{type = "fade", surfaces = "wall", layer = 1, opacity = 0.2, duration = 4}]
"""
ARCHIVED_PATTERNS = ["*.toml", "manifest.chunks", "versions", "media", "data", "expected"]


def make_play(**fields):
    action = {"type": "play", "surfaces": "wall", "layer": 2, "asset": "intro", "loop": True}
    return {"actions": [action], **fields}


class Recorder:
    def __init__(self, cluster):
        self.cluster = cluster
        self.exchanges = []

    def send_request(self, path, expected_reason=None, **fields):
        body = {"request_id": f"request-{len(self.exchanges)}", **fields}
        _, reply = self.cluster.send_http_request("voter-0", "POST", path, json.dumps(body))
        assert reply["status"] != "unconfirmed" and reply.get("reason") == expected_reason, reply
        self.exchanges.append({"path": path, "body": body, "reply": reply})
        time.sleep(0.25)
        return body["request_id"]

    def send_timecode(self, first_frame, frame_count):
        address = (self.cluster.nodes["voter-0"]["host"], ARTNET_PORT)
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for index in iterate_in_real_time(frame_count, 1 / 25):
                sender.sendto(encode_artnet(HOUR_FRAMES + first_frame + index), address)

    def record_cues(self):
        self.send_request("/v1/go", console="main")
        self.send_request("/v1/go", console="main", expected_cue_number="3")
        self.send_request("/v1/go", "end_of_list", console="main")
        self.send_request("/v1/cues", **make_play())
        target = self.send_request("/v1/cues", **make_play(delay_frames=1_000_000))
        self.send_request("/v1/cancel", target_request_id=target)
        for layer in (2, "master"):
            level = json.dumps({"surfaces": "wall", "layer": layer, "level": 0.5})
            assert self.cluster.send_http_request("voter-0", "POST", "/v1/levels", level)[0] == 202
        self.send_request("/v1/go", list="canvas")
        fade_out = {"type": "stop", "surfaces": "surface-0", "layer": 3, "duration_frames": 10}
        self.send_request("/v1/cues", actions=[fade_out])
        self.send_request("/v1/pause")
        self.send_request("/v1/resume")
        self.send_request("/v1/goto", list="main", cue_number="3")
        self.cluster.run_command("surface", "disable", "surface-1")
        self.send_request("/v1/cues", **make_play())
        self.cluster.run_command("surface", "enable", "surface-1")

    def record_chase(self):
        self.send_request("/v1/chase/arm")
        self.send_timecode(0, 35)
        seek = {"type": "seek", "surfaces": "surface-0", "layer": 1, "position_frames": 5}
        self.send_request("/v1/cues", actions=[seek])
        self.send_timecode(41, 10)
        self.send_timecode(100, 20)
        self.cluster.wait_for_timecode(state="lost")

    def record_sink_failure(self):
        """The first sink loses its marker. Without a partner, it misses a cue."""
        self.send_request("/v1/cues", **make_play(delay_frames=45))
        self.cluster.end_nodes(["sink"], signal.SIGKILL)
        self.cluster.delete_markers(["sink"])
        time.sleep(1)
        self.cluster.start_nodes(["sink"])
        self.cluster.wait_for_redundancy()

    def record_snapshots(self):
        """Extends the log until the voter and the sink have a stored snapshot."""
        paths = [self.cluster.get_data_directory(name) / "snapshot" for name in ("voter-0", "sink")]
        numbers = itertools.count()
        stop = {"type": "stop", "surfaces": "surface-0", "layer": 0}

        def extend_log():
            cues = [{"request_id": f"h{next(numbers)}", "actions": [stop]} for _ in range(500)]
            result = self.cluster.send_http_request("voter-0", "POST", "/v1/cues", json.dumps(cues))
            assert result[0] == 200, result
            # Snapshots are a second apart, so a higher rate would only enlarge the archive.
            time.sleep(0.1)
            return all(path.exists() for path in paths)

        wait_until(extend_log, "a snapshot on every disk")

    def record_surface_removal(self):
        text = self.cluster.run_command("rig", "export").stdout
        path = self.cluster.directory.with_name("rig.toml")
        path.write_text(re.sub(r'\[\[surfaces\]\]\nname = "surface-2"\n(\w.*\n)*', "", text))
        self.cluster.run_command("rig", "apply", path)
        assert len(self.cluster.get_status("voter-0")["surfaces"]) == 2


def record_show(cluster):
    """Returns the requests with their replies."""
    initial_version = cluster.run_command("media", "list").stdout.split()[1]
    cluster.start_show(CONTROL_TABLE, "")
    recorder = Recorder(cluster)
    if len(cluster.sinks) == 1:
        recorder.record_snapshots()
    version = stage_assets(cluster.directory, ["intro"], verb="push")
    media.wait_for_staged_version(cluster, version)
    (cluster.directory / "show.toml").write_text(SHOW_TEXT)
    cluster.run_command("performance", "start", "Premiere")
    recorder.send_request("/v1/media", media_version=version)
    cluster.run_command("show", "load")
    recorder.record_cues()
    recorder.send_request("/v1/media", "asset_in_use", media_version=initial_version)
    recorder.record_chase()
    recorder.record_sink_failure()
    if len(cluster.sinks) > 1:
        recorder.record_surface_removal()
    recorder.send_request("/v1/panic", duration_frames=10)
    recorder.send_request("/v1/cues", **make_play())
    cluster.run_command("drain", "surface-0-a")
    cluster.run_command("mute")
    wait_until(lambda: cluster.get_status("voter-0")["muted"], "the mute")
    time.sleep(1)
    return recorder.exchanges


def write_archive(cluster, archive_path):
    directory = cluster.directory
    expected = directory / "expected"
    expected.mkdir()
    (expected / "requests.json").write_text(json.dumps(record_show(cluster), indent=1))
    (expected / "show.toml").write_text(cluster.run_command("show", "export").stdout)
    (expected / "status.json").write_text(json.dumps(cluster.get_status("voter-0"), indent=1))
    cluster.finish_show()
    for name in cluster.voters + cluster.sinks:
        shutil.copyfile(cluster.nodes[name]["marker_path"], expected / f"{name}.marker")
    cues = run_cuelock("export", "cues", directory, "--transport").stdout
    (expected / "cues.jsonl").write_text(cues)
    for table in ("frames", "ticks"):
        (expected / f"{table}.csv").write_text(run_cuelock("export", table, directory).stdout)

    def select_member(member):
        member.uid = member.gid = 0
        member.uname = member.gname = ""
        # `cuelock init` writes the same sample media in every version.
        return None if Path(member.name).name.startswith("asset-") else member

    with tarfile.open(archive_path, "w:xz") as archive:
        for pattern in ARCHIVED_PATTERNS:
            for path in sorted(directory.glob(pattern)):
                archive.add(path, path.name, filter=select_member)


def main():
    version = run_cuelock("--version").stdout.split()[-1]
    namespace.enter_session_namespaces()
    for name, options in {
        version: {"surface_count": 2, "voter_count": 1},
        f"{version}-pairs": {"surface_count": 3, "voter_count": 3, "sink_count": 4},
    }.items():
        with tempfile.TemporaryDirectory() as directory:
            with closing(ControlledCluster(Path(directory) / "rig", **options)) as cluster:
                write_archive(cluster, Path(__file__).parent / f"fixtures/shows/{name}.tar.xz")


if __name__ == "__main__":
    main()
