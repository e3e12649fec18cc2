"""Arrays of cues with one action per surface, at arena size and with the default priorities."""

import pytest

from harness.leadership import wait_for_leadership

ARRAY_CUE_COUNT = 4000


@pytest.mark.skipif("not config.getoption('full')", reason="needs --full: 48 surfaces")
def test_large_arrays_cause_no_election_or_blank(show):
    cluster, console = show.cluster, show.console
    actions = [{"type": "stop", "surfaces": [surface], "layer": 0} for surface in cluster.surfaces]
    leadership = wait_for_leadership(cluster)
    for voter in (leadership.leader, leadership.followers[0], leadership.leader):
        cues = [console.make_request(actions=actions) for _ in range(ARRAY_CUE_COUNT)]
        console.send_requests(voter, cues)
    assert wait_for_leadership(cluster) == leadership
    assert show.check_promises().totals["acknowledged"] >= ARRAY_CUE_COUNT
