"""A sink whose datagrams reach no node can be replaced, although it hears the leader."""

import pytest

from harness import faults
from harness.replacement import replace_node


@pytest.mark.parametrize(
    "unstarted_show", [pytest.param({"spare_count": 1}, id="1_spare")], indirect=True
)
def test_sink_that_cannot_send_is_replaced(unstarted_show, show, spare):
    cluster = show.cluster
    with faults.drop_outgoing_packets(show, ["sink"]):
        for voter in cluster.voters:
            cluster.wait_for_status(lambda status: not status["presenting"], "no sink", voter)
        cluster.wait_for_status(lambda status: status["leader"], "a leader")
        replace_node(cluster, "sink", "--with", spare)
        processes = cluster.processes
        processes["sink"], processes[spare] = processes[spare], processes["sink"]
        show.workload.wait_for_acknowledgements()
