"""Staging, activation and rollback of media versions while nodes fail under load."""

import itertools
import signal
from contextlib import ExitStack

from harness import faults, media, network, recording
from harness.cluster import run_cuelock
from harness.show import TEST_LAYER
from harness.waiting import wait_until

# How far an activation has got when the leader is killed.
ACTIVATION_PHASES = ("unread", "logged", "released")
LATER_VERSION_COUNT = 10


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
        scheduled = show.acknowledge_play_cue(
            surfaces[:1], asset=exclusive_assets[old_version], delay_frames=300
        )
        refusal = media.send_activation(show, new_version, "voter-0")
        assert scheduled["request_id"] in refusal.get("dependent_cue", ""), refusal
        cancel = show.resolve_request(target_request_id=scheduled["request_id"])
        assert cancel["status"] == "acknowledged", cancel
        media.activate_version(show, new_version)
        show.acknowledge_play_cue(surfaces, asset=exclusive_assets[new_version], layer=layer)
        refusal = show.send_play_cue(surfaces, asset=exclusive_assets[old_version])
        assert refusal.get("reason") == "unknown_asset", refusal
        media.wait_for_verification(cluster, new_version)
        status = cluster.wait_for_status(
            lambda status: status["media_version"] == new_version, new_version, "voter-0"
        )
        assert status["previous_media_version"] == old_version
        old_version, new_version = new_version, old_version
    show.check_promises()


def kill_leader_before_reply(show, version, phase, is_forwarded):
    """Holds a new activation in `phase`, kills the leader, and returns the final reply.

    Returns False if a host stall caused a reply before the kill, or after a transient refusal.
    """
    cluster = show.cluster
    media.wait_for_staged_version(cluster, version)
    leader, follower, *_ = cluster.list_voters_leader_first()
    voter = follower if is_forwarded else leader
    request = media.make_activation(show, version)
    voter_hosts, sink_hosts = cluster.get_hosts(cluster.voters), cluster.get_hosts(["sink"])
    is_interrupted = False

    def has_reached_phase():
        if phase == "released":
            return cluster.get_status()["media_version"] == version
        return request["request_id"] in recording.read_stored_ids(cluster, leader)

    def kill_leader():
        nonlocal is_interrupted
        if phase == "unread":
            # The next leader may answer at once, so the old one's log is the evidence.
            show.end_nodes([leader])
            is_interrupted = request["request_id"] not in recording.read_stored_ids(cluster, leader)
            return
        wait_until(lambda: has_reached_phase() or show.console.has_reply(voter), f"phase {phase}")
        show.end_nodes([leader])
        is_interrupted = not show.console.has_reply(voter)
        link_faults.close()

    with ExitStack() as link_faults:
        if phase == "unread":
            cluster.signal_nodes([leader], signal.SIGSTOP)
        elif phase == "logged":
            link_faults.enter_context(network.cut_one_way(voter_hosts, sink_hosts))
        else:
            link_faults.enter_context(network.cut_one_way(sink_hosts, voter_hosts))
        show.console.send_requests(voter, [request], kill_leader)
    reply = show.retry_requests([request])[0]
    show.start_nodes([leader])
    cluster.wait_for_redundancy()
    return is_interrupted and not media.is_transient_refusal(show, reply) and reply


def test_leader_killed_during_activations(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    versions = {media.start_load_with_staged_version(show), show.record.initial_version}

    def get_inactive_version():
        # The cue follows every earlier activation, so the sink has executed them by its frame.
        show.wait_past_frame(show.acknowledge_play_cue(cluster.surfaces)["assigned_frame"])
        (version,) = versions - {cluster.get_status()["media_version"]}
        return version

    for phase, is_forwarded in itertools.product(ACTIVATION_PHASES, [False, True]):
        reply = wait_until(
            lambda: kill_leader_before_reply(show, get_inactive_version(), phase, is_forwarded),
            f"a leader killed in phase {phase}, before the reply",
        )
        assert reply["status"] == "acknowledged", (phase, reply)

    version, leader = get_inactive_version(), cluster.wait_for_leader()
    media.wait_for_staged_version(cluster, version)
    reply = media.activate_version(show, version, leader)
    with faults.kill_nodes(show, [leader]):
        show.wait_past_frame(reply["assigned_frame"])
        assert cluster.get_status()["media_version"] == version
    show.check_promises()


def test_rollback_after_many_later_versions(unstarted_show, tmp_path):
    show, cluster = unstarted_show, unstarted_show.cluster
    version = media.stage_version(show)
    source_directory = tmp_path / "drafts"
    source_directory.mkdir()
    (source_directory / "assets.csv").write_text("file,frames,fps\nasset-0.mov,60,60\n")
    for index in range(LATER_VERSION_COUNT):
        (source_directory / "asset-0.mov").write_text(f"draft {index}")
        run_cuelock("media", "stage", source_directory, "--cluster", cluster.directory)
    show.start_load()
    show.acknowledge_play_cue(cluster.surfaces)
    for target_version in (version, show.record.initial_version, version):
        show.wait_past_frame(media.activate_version(show, target_version)["assigned_frame"])
    media.wait_for_players(
        cluster,
        cluster.players,
        lambda player: len(player["staged_versions"]) == LATER_VERSION_COUNT + 2,
        "every staged version",
        "voter-0",
    )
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
