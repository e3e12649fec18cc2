"""Arrays of cues with one action per surface, at arena size and with the default priorities."""

import pytest

from harness.known_bugs import assert_bug_absent, expect_known_bug
from harness.leadership import wait_for_leadership

ARRAY_CUE_COUNT = 4000


@expect_known_bug("large-arrays-cause-elections", strict=False)
@pytest.mark.skipif("not config.getoption('full')", reason="needs --full: 48 surfaces")
def test_large_arrays_cause_no_election_or_blank(show):
    cluster, console = show.cluster, show.console
    actions = [{"type": "stop", "surfaces": [surface], "layer": 0} for surface in cluster.surfaces]
    leadership = wait_for_leadership(cluster)
    for voter in (leadership.leader, leadership.followers[0], leadership.leader):
        cues = [console.make_request(actions=actions) for _ in range(ARRAY_CUE_COUNT)]
        console.send_requests(voter, cues)
    term = wait_for_leadership(cluster).term
    assert show.check_promises().totals["acknowledged"] >= ARRAY_CUE_COUNT
    assert_bug_absent(term == leadership.term, f"term rose from {leadership.term} to {term}")
