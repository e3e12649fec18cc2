import json
import shutil

import pytest

from harness import media
from harness.show import TEST_LAYER
from harness.waiting import wait_until


@pytest.mark.parametrize("voter_index", [0, 1], ids=["leader", "follower"])
def test_activation_succeeds_while_one_voter_lacks_the_manifest(unstarted_show, voter_index):
    show, cluster = unstarted_show, unstarted_show.cluster
    directories = {voter: cluster.copy_cluster_directory([voter]) for voter in cluster.voters}
    version = media.start_load_with_staged_version(show)
    media.wait_for_staged_version(cluster, version)
    voters = cluster.list_voters_leader_first()
    outdated_voter = voters.pop(voter_index)
    for voter in voters:
        shutil.copytree(cluster.directory / "versions", directories[voter] / "versions")
    action = dict(type="play", surfaces=cluster.surfaces, layer=TEST_LAYER, asset=media.ADDED_ASSET)
    cue = json.dumps(show.console.make_request(actions=[action]))

    def get_outdated_refusal():
        """The recorded history cannot hold an `invalid_request`."""
        _, reply = cluster.send_http_request(outdated_voter, "POST", "/v1/cues", cue)
        assert (reply["status"], reply["final"]) == ("refused", False), reply
        return reply["reason"]

    def get_activation_reply():
        request = media.make_activation(show, version)
        (attempt,) = show.console.send_requests(outdated_voter, [request])
        assert attempt.reply.get("reason") == "manifest_missing", attempt
        assert get_outdated_refusal() == "invalid_request"
        (reply,) = show.retry_requests([request], voters)
        return not media.is_transient_refusal(show, reply) and reply

    reply = wait_until(get_activation_reply, f"the activation of {version}")
    assert reply["status"] == "acknowledged", reply
    assert get_outdated_refusal() in ("invalid_request", "manifest_missing")
    show.console.voters = voters
    show.acknowledge_play_cue(cluster.surfaces, asset=media.ADDED_ASSET)
    show.console.voters = cluster.voters
    cluster.wait_for_status(
        lambda status: status["media_version"] == version, "the activation", outdated_voter
    )
    assert get_outdated_refusal() == "manifest_missing"
    show.workload.wait_for_acknowledgements(100)
    shutil.copytree(cluster.directory / "versions", directories[outdated_voter] / "versions")
    show.check_promises()
