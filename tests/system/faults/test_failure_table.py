"""Cases of docs/operating/failures.md that need an operator or the loss of several nodes."""

from harness import faults
from harness.media import list_alarm_codes


def wait_for_alarm(cluster, code, name="sink"):
    cluster.wait_for_status(lambda status: code in list_alarm_codes(status), code, name)


def test_surface_that_receives_nothing_blocks_only_its_own_cues(show):
    cluster = show.cluster
    surface, *other_surfaces = cluster.surfaces
    # A release in flight at the cut would make the surface dark by its blank ticks instead.
    show.workload.drain_consoles()
    show.wait_past_frame(show.acknowledge_play_cue([surface])["assigned_frame"])
    with show.permit_blanks([surface]):
        with faults.drop_incoming_packets(show, cluster.get_players(surface)):
            reply = show.send_play_cue(other_surfaces)
            assert reply["status"] == "acknowledged"
            show.wait_past_frame(reply["assigned_frame"])
            wait_for_alarm(cluster, "surface_dark")
            assert show.send_play_cue(cluster.surfaces)["dark_surfaces"] == [surface]
            show.workload.start_consoles()
            assert (
                show.resolve_request(surface=surface, in_service=False)["status"] == "acknowledged"
            )
            show.workload.wait_for_acknowledgements()
    assert show.resolve_request(surface=surface, in_service=True)["status"] == "acknowledged"
    show.check_promises()


def test_cue_that_is_missed_after_its_acknowledgement_raises_an_alarm(show):
    cluster = show.cluster
    surface = cluster.surfaces[0]
    show.workload.drain_consoles()
    reply = show.acknowledge_play_cue(cluster.surfaces, delay_frames=90)
    description = f'"{reply["request_id"]}" at frame {reply["assigned_frame"]} on {surface}'
    with show.permit_blanks([surface]), faults.kill_nodes(show, cluster.get_players(surface)):
        assert cluster.get_status()["show_frame"] < reply["assigned_frame"] - 2
        for name in ("sink", *cluster.voters):
            cluster.wait_for_status(
                lambda status: any(
                    alarm["code"] == "cue_missed" and description in alarm["message"]
                    for alarm in status["alarms"]
                ),
                description,
                name,
            )
    show.workload.start_consoles()
    show.check_promises()
