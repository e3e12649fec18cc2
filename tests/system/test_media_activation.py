"""Staging, activation and rollback of media versions while nodes fail under load."""

import time

from harness import faults, media
from harness.show import TEST_LAYER

# From before the leader has read the activation until after it has answered.
LEADER_KILL_DELAYS_S = (0, 0.0005, 0.001, 0.002, 0.004, 0.03)


def test_activation_and_rollback_switch_every_surface_on_one_frame(show):
    cluster, initial_version = show.cluster, show.record.initial_version
    surfaces = cluster.surfaces
    show.acknowledge_play_cue(surfaces)
    version = media.stage_version(show)
    media.wait_for_staged_version(cluster, version)
    assert cluster.get_status()["media_version"] == initial_version
    exclusive_assets = {initial_version: media.REMOVED_ASSET, version: media.ADDED_ASSET}
    show.acknowledge_play_cue(surfaces, asset=media.REMOVED_ASSET, layer=TEST_LAYER + 1)
    old_version, new_version = initial_version, version
    for layer in range(TEST_LAYER + 2, TEST_LAYER + 5):
        # If this cue is due after the switch, it must not replace the content of TEST_LAYER.
        scheduled = show.acknowledge_play_cue(
            surfaces[:1], asset=exclusive_assets[old_version], delay_frames=30
        )
        media.activate_version(show, new_version)
        show.acknowledge_play_cue(surfaces, asset=exclusive_assets[new_version], layer=layer)
        refusal = show.send_play_cue(surfaces, asset=exclusive_assets[old_version])
        assert refusal.get("reason") == "unknown_asset", refusal
        show.wait_past_frame(scheduled["assigned_frame"])
        media.wait_for_verification(cluster, new_version)
        status = cluster.wait_for_status(
            lambda status: status["media_version"] == new_version, new_version, "voter-0"
        )
        assert status["previous_media_version"] == old_version
        old_version, new_version = new_version, old_version
    show.check_promises()


def test_leader_killed_during_activations(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    versions = [media.start_load_with_staged_version(show), show.record.initial_version]
    for index, delay_s in enumerate(LEADER_KILL_DELAYS_S):
        media.wait_for_staged_version(cluster, versions[0])
        leader, follower, *_ = cluster.list_voters_leader_first()

        def kill_leader():
            time.sleep(delay_s)
            show.end_nodes([leader])

        voter = follower if index % 3 == 0 else leader
        reply = media.activate_version(show, versions[index % 2], voter, kill_leader)
        show.wait_past_frame(reply["assigned_frame"])
        show.start_nodes([leader])
        cluster.wait_for_redundancy()
    show.check_promises()


def test_refused_activation_names_the_players_without_the_version(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    remote_players = ["surface-0-a", "surface-1-b"]
    remote_directory = cluster.copy_cluster_directory(remote_players)
    version = media.start_load_with_staged_version(show)
    media.wait_for_staged_version(cluster, show.record.initial_version)
    media.wait_for_staged_version(cluster, version, set(cluster.players) - set(remote_players))
    leader, follower, *_ = cluster.list_voters_leader_first()
    replies = [media.send_activation(show, version, follower)]
    with faults.kill_nodes(show, [leader]):
        replies.append(media.send_activation(show, version, follower))
    for reply in replies:
        assert reply.get("reason") == "media_missing", reply
        assert sorted(reply["players_without_media"]) == remote_players
    assert media.stage_version(show, remote_directory) == version
    media.wait_for_staged_version(cluster, version)
    media.activate_version(show, version)
    show.check_promises()


def test_standbys_restarted_after_an_activation_take_over(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    version = media.start_load_with_staged_version(show)
    media.wait_for_staged_version(cluster, version)
    with faults.kill_nodes(show, [cluster.wait_for_standby("surface-0")["standby"]]):
        show.wait_past_frame(media.activate_version(show, version)["assigned_frame"])
    # The first round restarts one player of each surface, and the second puts it on air.
    for _ in range(2):
        faults.force_takeovers(show, cluster.surfaces)
    media.wait_for_verification(cluster, version)
    assert show.check_promises().totals["takeovers"] >= 2 * len(cluster.surfaces)


def test_player_without_the_active_version_stays_off_air(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    surface = cluster.surfaces[0]
    partner, player = cluster.get_players(surface)
    remote_directory = cluster.copy_cluster_directory([player])
    version = media.start_load_with_staged_version(show)
    with faults.kill_nodes(show, [player]):
        media.wait_for_staged_version(cluster, version, set(cluster.players) - {player})
        for voter in cluster.voters:
            cluster.wait_for_status(
                lambda status: player not in [item["name"] for item in status["players"]],
                f"the absence of {player}",
                voter,
            )
        switch_frame = media.activate_version(show, version)["assigned_frame"]
    cluster.wait_for_status(
        lambda status: "media_missing" in media.list_alarm_codes(status), "alarm media_missing"
    )
    with show.permit_blanks([surface]), faults.kill_nodes(show, [partner]):
        cluster.wait_for_surface(surface, lambda state: state["dark"], "the dark state")
        staging_frame = cluster.get_status()["show_frame"]
        media.stage_version(show, remote_directory)
        cluster.wait_for_surface(
            surface, lambda state: state["on_air"] == player and not state["dark"], player
        )
    show.check_promises()
    verdicts = {
        row.verdict
        for row in show.record.rows
        if row.node == player and switch_frame <= row.tick <= staging_frame
    }
    assert not verdicts & {"presented", "standby"}
