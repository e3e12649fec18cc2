"""Links that the cluster needs only once its leader has failed."""

from itertools import permutations

from harness import network


def test_followers_that_cannot_elect_a_leader_are_not_redundant(start_controlled_cluster):
    # Of five voters, no follower can then win an election, so the leader stays.
    cluster = start_controlled_cluster(voter_count=5)
    _, *followers = cluster.list_voters_leader_first()
    links = [f"from {source} to {target}" for source, target in permutations(followers, 2)]

    def reports_every_link(status):
        text = "".join(item["message"] for item in status["alarms"] if item["code"] == "link_down")
        return status["ready"] and all(link in text for link in links)

    hosts = cluster.get_hosts(followers)
    with network.cut_one_way(hosts, hosts):
        status = cluster.wait_for_status(reports_every_link, "the alarm link_down")
        assert len(status["healthy_voters"]) == 5 and not status["redundant"]
    cluster.wait_for_redundancy()
