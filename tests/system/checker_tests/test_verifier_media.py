"""`cuelock verify` with media of odd sizes, and with damaged or missing copies."""

import json

from harness import media
from harness.cluster import run_cuelock
from harness.damage import CHUNK_BYTES, replace_files
from harness.workload import FIRST_UNUSED_LAYER

BLOCK_BYTES = 4096
# Around the end of a block, of a chunk and of a segment of 1,024 chunks.
FILE_SIZES = (1, 4095, 4097, 16383, 16384, 16385, 40_000, 1024 * CHUNK_BYTES + 1)
ASSET_SIZES = {f"size-{size:08}": size for size in FILE_SIZES}


def get_block_count(size):
    return -(-size // BLOCK_BYTES)


def flip_byte(content, index):
    changed_content = bytearray(content)
    changed_content[index] ^= 1
    return changed_content


# A result of None removes the file.
CORRUPTIONS = {
    "missing": lambda content: None,
    "empty": lambda content: b"",
    "truncated": lambda content: content[:-1],
    "first_byte": lambda content: flip_byte(content, 0),
    "last_byte": lambda content: flip_byte(content, -1),
}


def record_show(show):
    """Every surface loops each asset from its last block. Returns the media version."""
    version = media.start_load_with_staged_version(show)
    media.wait_for_staged_version(show.cluster, version)
    media.activate_version(show, version)
    actions = [
        dict(type="play", surfaces=show.cluster.surfaces, layer=layer, asset=asset, loop=True)
        | {"position_frames": get_block_count(size) - 1}
        for layer, (asset, size) in enumerate(ASSET_SIZES.items(), start=FIRST_UNUSED_LAYER)
    ]
    # A host stall can refuse one cue or blank its frame.
    for _ in range(3):
        show.resolve_request(actions=actions, max_delay_frames=3600)
        show.wait_past_frame(show.cluster.get_status()["show_frame"] + 10)
    show.check_promises()
    return version


def test_verifier_needs_one_intact_copy_of_each_asset(unstarted_show, monkeypatch):
    cluster = unstarted_show.cluster
    for asset, size in ASSET_SIZES.items():
        monkeypatch.setitem(media.STAGED_ASSETS, asset, (size, get_block_count(size), "60"))
    version = record_show(unstarted_show)
    directories = [
        cluster.get_media_directory(player) / "versions" / version for player in cluster.players
    ]
    copies = {asset: [path / f"{asset}.media" for path in directories] for asset in ASSET_SIZES}
    contents = {asset: paths[0].read_bytes() for asset, paths in copies.items()}

    def read_report():
        return json.loads(run_cuelock("verify", cluster.directory, "--json").stdout)

    expected_report = read_report()
    for index, (name, corrupt_content) in enumerate(CORRUPTIONS.items()):
        # Each asset is intact on one player, and no player has all of them.
        for player_index, (asset, paths) in enumerate(copies.items(), start=index):
            replace_files(paths, corrupt_content(contents[asset]))
            replace_files([paths[-player_index % len(paths)]], contents[asset])
        assert read_report() == expected_report, name
        for asset, paths in copies.items():
            replace_files(paths, corrupt_content(contents[asset]))
            print(f"every copy of {asset}: {name}")
            assert asset in run_cuelock("verify", cluster.directory, expected_status=2).stderr
            replace_files(paths, contents[asset])
