"""Damaged media is reported, never presented, and repaired from other players."""

import filecmp
import os
import shutil
from contextlib import ExitStack

from checker.playback import MEDIA_FRAME_BYTES
from harness import faults, media, network
from harness.cluster import run_cuelock
from harness.show import TEST_ASSET


def flip_bit_in_every_frame(path):
    content = bytearray(path.read_bytes())
    for offset in range(0, len(content), MEDIA_FRAME_BYTES):
        content[offset] ^= 1
    with path.open("r+b") as file:
        file.write(content)


def truncate_file(path):
    os.truncate(path, 100)


def empty_parent_directory(path):
    shutil.rmtree(path.parent)
    path.parent.mkdir()


def get_asset_path(cluster, player):
    return cluster.get_media_directory(player) / f"{TEST_ASSET}.media"


def start_load_without_hard_links(show):
    """Gives each player its own file of TEST_ASSET. Returns a copy of the intact media."""
    cluster = show.cluster
    intact_directory = cluster.directory.with_name("intact")
    shutil.copytree(cluster.get_media_directory(cluster.players[0]), intact_directory)
    for player in cluster.players:
        path = get_asset_path(cluster, player)
        path.unlink()
        shutil.copy(intact_directory / path.name, path)
    show.start_load()
    show.wait_past_frame(show.acknowledge_play_cue(cluster.surfaces)["assigned_frame"])
    media.wait_for_verification(cluster, show.record.initial_version)
    return intact_directory


def block_repair(cluster):
    hosts = cluster.get_hosts(cluster.players)
    return network.drop_packets([f"{network.format_link_match(hosts, hosts)} ip protocol tcp"])


def test_players_that_start_with_damaged_media_stay_off_air_until_repaired(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    intact_directory = start_load_without_hard_links(show)
    damage_functions = [flip_bit_in_every_frame, truncate_file, os.unlink, empty_parent_directory]
    surfaces = cluster.surfaces[: len(damage_functions)]
    partners, players = zip(*map(cluster.get_players, surfaces))
    with faults.kill_nodes(show, players):
        for player, damage_file in zip(players, damage_functions, strict=True):
            damage_file(get_asset_path(cluster, player))
        result = run_cuelock("media", "verify", "--cluster", cluster.directory, expected_status=1)
        output = result.stdout + result.stderr
        assert [name for name in cluster.players if f"{name}:" in output] == list(players)
        repair_block = ExitStack()
        repair_block.enter_context(block_repair(cluster))
        show.wait_past_frame(cluster.get_status()["show_frame"])
        damage_frame = cluster.get_status()["show_frame"]
    status = media.wait_for_players(
        cluster,
        players,
        lambda player: player["phase"] == "repairing" and player["damaged_chunk_count"] > 0,
        "damaged chunks",
    )
    assert "media_damaged" in media.list_alarm_codes(status)
    # Only the first partner returns, so the other players repair from another surface's player.
    with show.permit_blanks(surfaces), faults.kill_nodes(show, partners[1:]):
        with faults.kill_nodes(show, partners[:1]):
            for surface in surfaces:
                cluster.wait_for_surface(surface, lambda state: state["dark"], "the dark state")
        repair_frame = cluster.get_status()["show_frame"]
        repair_block.close()
        status = media.wait_for_players(
            cluster,
            players,
            lambda player: player["phase"] == "verified" and player["repaired_chunk_count"] > 0,
            "repaired chunks",
        )
        assert "media_damaged" not in media.list_alarm_codes(status)
        for surface in surfaces:
            cluster.wait_for_surface(surface, lambda state: not state["dark"], "a presented frame")
    show.check_promises()
    assert not [
        row
        for row in show.record.rows
        if row.node in players and damage_frame <= row.tick <= repair_frame
    ]
    for player in players:
        for path in intact_directory.iterdir():
            assert filecmp.cmp(path, cluster.get_media_directory(player) / path.name, shallow=False)
    run_cuelock("media", "verify", "--cluster", cluster.directory)


def test_media_damaged_on_air_causes_a_takeover_and_a_repair(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    start_load_without_hard_links(show)
    states = [cluster.wait_for_standby(surface) for surface in cluster.surfaces[:2]]
    players = [state["on_air"] for state in states]
    with block_repair(cluster):
        flip_bit_in_every_frame(get_asset_path(cluster, players[0]))
        truncate_file(get_asset_path(cluster, players[1]))
        for state in states:
            cluster.wait_for_takeover(state)
        media.wait_for_players(
            cluster, players, lambda player: player["damaged_chunk_count"] > 0, "damaged chunks"
        )
        show.acknowledge_play_cue(cluster.surfaces)
    media.wait_for_players(
        cluster, players, lambda player: player["repaired_chunk_count"] > 0, "repaired chunks"
    )
    show.check_promises()
