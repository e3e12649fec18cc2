"""Rows of docs/failures.md that need an operator's action or the loss of several nodes."""

from harness import faults
from harness.media import list_alarm_codes


def wait_for_alarm(cluster, code, name="sink"):
    cluster.wait_for_status(lambda status: code in list_alarm_codes(status), code, name)


def test_surface_that_receives_nothing_blocks_cues_until_out_of_service(show):
    cluster = show.cluster
    surface, *other_surfaces = cluster.surfaces
    # A release in flight at the cut would make the surface dark instead.
    show.workload.drain_consoles()
    show.wait_past_frame(show.acknowledge_play_cue([surface])["assigned_frame"])
    with show.permit_blanks([surface]):
        with faults.drop_incoming_packets(show, cluster.get_players(surface)):
            show.workload.start_consoles()
            wait_for_alarm(cluster, "surface_blocks_cues")
            assert (
                show.send_play_cue(other_surfaces, max_delay_frames=5).get("reason") == "too_late"
            )
            assert (
                show.resolve_request(surface=surface, in_service=False)["status"] == "acknowledged"
            )
            show.workload.wait_for_acknowledgements()
    assert show.resolve_request(surface=surface, in_service=True)["status"] == "acknowledged"
    show.check_promises()
