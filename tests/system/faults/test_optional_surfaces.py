"""An optional surface leaves and re-enters service by itself while other nodes fail."""

from harness import faults


def wait_for_service_state(cluster, is_in_service):
    for voter in cluster.voters:
        cluster.wait_for_status(
            lambda status: status["presenting"]
            and status["state"] != "recovering"
            and status["surfaces"][0]["in_service"] == is_in_service,
            f"in_service = {is_in_service}",
            voter,
        )


def test_optional_surface_follows_its_players_through_elections(unstarted_show, scale):
    show, cluster = unstarted_show, unstarted_show.cluster
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace("optional = false", "optional = true", 1))
    surface = cluster.surfaces[0]
    show.start_load()
    for player_fault, other_fault, other_name in [
        (faults.kill_nodes, faults.kill_nodes, None),
        (faults.isolate_nodes, faults.erase_nodes, None),
        (faults.pause_nodes, faults.kill_nodes, "sink"),
    ] * scale.repeat_count:
        cluster.wait_for_redundancy()
        with show.permit_blanks([surface]):
            with player_fault(show, cluster.get_players(surface)):
                with other_fault(show, [other_name or cluster.wait_for_leader()]):
                    pass
                wait_for_service_state(cluster, False)
                assert show.acknowledge_play_cue(cluster.surfaces)["skipped_surfaces"] == [surface]
                show.workload.wait_for_acknowledgements(20)
            with other_fault(show, [other_name or cluster.wait_for_leader()]):
                pass
        wait_for_service_state(cluster, True)
        assert show.acknowledge_play_cue([surface], layer=6)["skipped_surfaces"] == []
    assert show.check_promises().totals["blanks_in_outages"] > 0
