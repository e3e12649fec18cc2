"""`cuelock media push` to hosts that each have their own directory."""

import json
import random
import shutil
import signal
import subprocess
from contextlib import closing

import pytest

from checker.playback import hash_staged_frames
from harness import faults, media, namespace
from harness.cluster import BINARY, Cluster, run_cuelock
from harness.known_bugs import assert_bug_absent, expect_known_bug
from harness.operator_commands import run_request
from harness.two_networks import BridgedCluster
from harness.waiting import wait_until

PIECE_BYTES = 256 * 1024


class Rig:
    """The cluster's own directory is the operator's."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.names = [*cluster.nodes, *cluster.spares]
        self.directories = {name: cluster.copy_cluster_directory([name]) for name in self.names}
        self.source_count = 0

    def start_nodes(self):
        self.cluster.start_nodes(self.names)
        self.cluster.wait_for_redundancy()

    def write_source(self, contents):
        """`contents` maps file names to bytes. Each .mov file has 60 frames."""
        self.source_count += 1
        directory = self.cluster.directory.with_name(f"source-{self.source_count}")
        directory.mkdir()
        for name, content in contents.items():
            (directory / name).write_bytes(content)
        rows = "".join(f"{name},60,60\n" for name in contents if name.endswith(".mov"))
        (directory / "assets.csv").write_text("file,frames,fps\n" + rows)
        return directory

    def push_files(self, contents, *options, directory=None, expected_status=0):
        arguments = ["media", "push", self.write_source(contents), "--json", *options]
        arguments += ["--cluster", directory or self.cluster.directory]
        return json.loads(run_cuelock(*arguments, expected_status=expected_status).stdout)

    def get_versions_directory(self, name):
        return self.directories[name] / "media" / name / "versions"

    def get_path(self, name, version, asset):
        return self.get_versions_directory(name) / version / f"{asset}.media"

    def assert_content(self, version, contents, names=None):
        for name in names or [*self.cluster.players, *self.cluster.spares]:
            for asset, content in contents.items():
                assert self.get_path(name, version, asset).read_bytes() == content, (name, asset)


@pytest.fixture
def rig(cluster_directory):
    cluster = Cluster(cluster_directory, surface_count=2, voter_count=3, spare_count=1)
    yield Rig(cluster)
    cluster.close()


def make_content(seed, piece_count=3):
    return random.Random(seed).randbytes(piece_count * PIECE_BYTES - 1000)


def get_host_values(result, key):
    return {host["name"]: host[key] for host in result["hosts"]}


def test_push_adds_replaces_and_rolls_back_one_clip(rig):
    cluster = rig.cluster
    second_operator = shutil.copytree(cluster.directory, cluster.directory.with_name("operator-2"))
    rig.start_nodes()
    song, intro = make_content(1), make_content(2)
    files = {"song_v001.mov": b"old", "song_v002.mov": song, "song.wav": b"RIFF", "a.txt": b"a"}
    first = rig.push_files(files)
    assert (first["added_assets"], first["removed_assets"]) == (["song"], [])
    skipped_files = {item["file"] for item in first["skipped_files"]}
    assert skipped_files == {"song_v001.mov", "song.wav", "a.txt"}
    assert get_host_values(first, "state") == dict.fromkeys(rig.names, "complete")
    initial_path = rig.get_versions_directory("spare-0").with_name("asset-0.media")
    assert rig.get_path("spare-0", first["version"], "asset-0").samefile(initial_path)

    # This machine has not seen the first push, which is not active yet.
    second = rig.push_files({"intro.mov": intro}, "--activate", directory=second_operator)
    assert (second["base_version"], second["status"]) == (first["version"], "acknowledged")
    rig.assert_content(second["version"], {"song": song, "intro": intro})

    new_song = song[:PIECE_BYTES] + b"X" * 9 + song[PIECE_BYTES + 9 :]
    third = rig.push_files({"song_v003.mov": new_song, "intro.mov": b"new"}, "--activate")
    assert (third["added_assets"], third["replaced_assets"]) == ([], ["song", "intro"])
    assert get_host_values(third, "fetched_bytes")["surface-1-b"] == PIECE_BYTES + len(b"new")
    rig.assert_content(third["version"], {"song": new_song, "intro": b"new"})
    for voter in cluster.voters:
        action = {"type": "play", "surfaces": ["surface-0"], "layer": 0, "asset": "song_v002"}
        cue = json.dumps({"request_id": voter, "actions": [action], "delay_frames": 30})
        assert cluster.send_http_request(voter, "POST", "/v1/cues", cue)[0] == 200

    fourth = run_request(cluster, "media", "rollback", "--asset", "song")
    assert (fourth["replaced_assets"], fourth["status"]) == (["song"], "acknowledged")
    assert set(get_host_values(fourth, "fetched_bytes").values()) == {0}
    rig.assert_content(fourth["version"], {"song": song, "intro": b"new"})
    media.wait_for_verification(cluster, fourth["version"])


def test_hosts_that_were_off_or_full_catch_up(rig):
    cluster, full_player = rig.cluster, "surface-1-a"
    full_directory = rig.get_versions_directory(full_player)
    full_directory.mkdir()
    rig.start_nodes()
    stopped_names = ["surface-0-b", "spare-0", cluster.list_voters_leader_first()[-1]]
    cluster.end_nodes(stopped_names, signal.SIGKILL)
    shutil.rmtree(rig.get_versions_directory("spare-0").parent)
    contents = {"song.mov": make_content(1)}
    namespace.mount_tmpfs(full_directory, 1 << 20)
    try:
        result = rig.push_files(contents, "--activate", expected_status=1)
    finally:
        namespace.unmount_directory(full_directory)
    expected_states = dict.fromkeys(rig.names, "complete") | {full_player: "failed"}
    expected_states |= dict.fromkeys(stopped_names, "unreachable")
    assert get_host_values(result, "state") == expected_states
    assert "free bytes" in get_host_values(result, "error")[full_player]
    version = result["version"]
    assert cluster.get_status()["media_version"] != version

    cluster.start_nodes(stopped_names)
    media.wait_for_staged_version(cluster, version)
    expected_paths = [
        rig.get_versions_directory("spare-0") / f"{version}.installed",
        rig.directories[stopped_names[-1]] / "versions" / version / "staged.toml",
    ]
    wait_until(lambda: all(path.exists() for path in expected_paths), "the spare and the voter")
    initial_content = (cluster.get_media_directory(full_player) / "asset-3.media").read_bytes()
    rig.assert_content(version, {"song": contents["song.mov"], "asset-3": initial_content})


@expect_known_bug("rolled-back-push-returns")
def test_version_that_was_rolled_back_twice_is_not_the_next_base(cluster_directory):
    with closing(Cluster(cluster_directory, surface_count=1, voter_count=1)) as cluster:
        rig = Rig(cluster)
        rig.start_nodes()
        for _ in range(2):
            version = rig.push_files({"song.mov": b"song"})["version"]
            media.wait_for_staged_version(cluster, version)
            assert run_request(cluster, "media", "activate", version)["status"] == "acknowledged"
            assert run_request(cluster, "media", "rollback")["status"] == "acknowledged"
        base_version = rig.push_files({"intro.mov": b"intro"})["base_version"]
        assert_bug_absent(base_version != version, f"version {version} is the base again")


def test_push_uses_the_second_network_while_the_first_is_down(cluster_directory):
    with closing(BridgedCluster(cluster_directory, 1, voter_count=1)) as cluster:
        rig, content = Rig(cluster), make_content(1)
        rig.start_nodes()
        with cluster.fail_network(1):
            result = rig.push_files({"song.mov": content})
        assert get_host_values(result, "state") == dict.fromkeys(rig.names, "complete")
        rig.assert_content(result["version"], {"song": content})


def test_push_under_load_survives_the_loss_of_its_first_recipient(unstarted_show):
    show, rig = unstarted_show, Rig(unstarted_show.cluster)
    cluster, record = show.cluster, show.record
    show.start_load()
    first_player, content = "surface-0-a", make_content(1, piece_count=16)
    source_directory = rig.write_source({"song.mov": content})
    command = [BINARY, "media", "push", source_directory, "--json", "--mb-per-second", "2"]
    partial_directory = rig.get_versions_directory(first_player) / "partial"

    def count_partial_bytes():
        return sum(path.stat().st_size for path in partial_directory.glob("*"))

    with subprocess.Popen(
        [*command, "--cluster", cluster.directory], stdout=subprocess.PIPE
    ) as push:
        wait_until(lambda: count_partial_bytes() >= 4 * PIECE_BYTES, "four pieces")
        with faults.kill_nodes(show, [first_player]):
            kept_bytes = count_partial_bytes() // PIECE_BYTES * PIECE_BYTES
            assert 0 < kept_bytes < len(content) - PIECE_BYTES
            result = json.load(push.stdout)
            fetched_bytes = get_host_values(result, "fetched_bytes")
            assert fetched_bytes.pop(first_player) == 0
            assert {fetched_bytes[name] for name in cluster.players[1:]} == {len(content)}
    assert push.returncode == 0
    version = result["version"]
    media.wait_for_staged_version(cluster, version)
    rig.assert_content(version, {"song": content})
    record.media_versions[version] = record.media_versions[record.initial_version] | {
        "song": hash_staged_frames(content, 60, "60", record.frame_rate)
    }
    media.activate_version(show, version)
    show.acknowledge_play_cue(cluster.surfaces, asset="song")
    show.check_promises()
