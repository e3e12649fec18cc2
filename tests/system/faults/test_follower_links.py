"""Links that the cluster needs only once its leader has failed."""

from harness import network


def test_followers_that_cannot_elect_a_leader_are_not_redundant(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    _, sender, receiver = cluster.list_voters_leader_first()

    def has_alarm(status):
        messages = [alarm["message"] for alarm in status["alarms"] if alarm["code"] == "link_down"]
        return any(f"from {sender} to {receiver}" in message for message in messages)

    with network.cut_both_ways(cluster.get_hosts([sender]), cluster.get_hosts([receiver])):
        status = cluster.wait_for_status(
            lambda status: status["ready"] and has_alarm(status), "the alarm link_down"
        )
        assert len(status["healthy_voters"]) == 3 and not status["redundant"]
    cluster.wait_for_redundancy()
