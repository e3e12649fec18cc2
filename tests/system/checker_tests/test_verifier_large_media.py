"""`cuelock verify` with assets of several MiB, whose copies are damaged in their interior."""

import json
import struct

import xxhash

from harness import media
from harness.cluster import run_cuelock
from harness.damage import CHUNK_BYTES, replace_files
from harness.workload import FIRST_UNUSED_LAYER

MIB = 1 << 20
ASSET_SIZES = {f"large-{size:08}": size for size in (2 * MIB, 4 * MIB + 1, 9 * MIB - 1, 33 * MIB)}
# One second of a loop reads blocks from the whole file.
SOURCE_FRAME_COUNT = 59
FRAME_LOG_HEADER_BYTES = 12


def record_show(show):
    """Every surface loops each asset. Returns the media version."""
    version = media.start_load_with_staged_version(show)
    media.wait_for_staged_version(show.cluster, version)
    media.activate_version(show, version)
    for layer, asset in enumerate(ASSET_SIZES, start=FIRST_UNUSED_LAYER):
        reply = show.acknowledge_play_cue(show.cluster.surfaces, asset=asset, layer=layer)
    show.wait_past_frame(reply["assigned_frame"] + SOURCE_FRAME_COUNT)
    show.check_promises()
    return version


def corrupt_quarter(content, quarter_index):
    """Flips one bit per chunk in a quarter of `content`."""
    changed_content, size = bytearray(content), len(content) // 4
    for index in range(quarter_index * size, (quarter_index + 1) * size, CHUNK_BYTES):
        changed_content[index] ^= 1
    return changed_content


def corrupt_content_hash(path, content_hash):
    """Flips a bit of `content_hash` in the frame log at `path`, and keeps its blocks valid."""
    old_bytes, new_bytes = (struct.pack("<Q", content_hash ^ bit) for bit in (0, 1))
    content = bytearray(path.read_bytes().replace(old_bytes, new_bytes))
    offset = FRAME_LOG_HEADER_BYTES
    (version,) = struct.unpack_from("<I", content, offset - 4)
    while content.startswith(b"TICK", offset):
        end = offset + 8 + struct.unpack_from("<I", content, offset + 4)[0]
        payload_hash = xxhash.xxh3_64_intdigest(content[offset + 8 : end])
        struct.pack_into("<Q", content, end, payload_hash ^ (version if version >= 3 else 0))
        offset = end + 8
    path.write_bytes(content)


def test_verifier_recomputes_frames_of_large_assets(unstarted_show, monkeypatch):
    show, cluster = unstarted_show, unstarted_show.cluster
    for asset, size in ASSET_SIZES.items():
        monkeypatch.setitem(media.STAGED_ASSETS, asset, (size, SOURCE_FRAME_COUNT, "60"))
    version = record_show(show)

    def run_verifier(expected_status=0):
        return run_cuelock("verify", cluster.directory, "--json", expected_status=expected_status)

    expected_report = json.loads(run_verifier().stdout)
    for index, asset in enumerate(ASSET_SIZES):
        paths = [
            cluster.get_media_directory(player) / "versions" / version / f"{asset}.media"
            for player in cluster.players
        ]
        content = paths[0].read_bytes()
        replace_files(paths, corrupt_quarter(content, index))
        assert asset in run_verifier(expected_status=2).stderr
        replace_files([paths[-1 - index]], content)
        assert json.loads(run_verifier().stdout) == expected_report, asset

    (path,) = (cluster.get_data_directory("sink") / "frames").iterdir()
    row = next(row for row in reversed(show.record.rows) if row.verdict == "presented")
    corrupt_content_hash(path, row.content_hash)
    assert "wrong_content_hash" in json.loads(run_verifier(expected_status=1).stdout)["violations"]
