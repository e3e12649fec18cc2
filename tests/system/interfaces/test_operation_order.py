"""The operations of one request have the effect that they have as consecutive requests."""

import pytest

from harness.cluster import Cluster
from harness.list_operator import ListOperator

SHOW_TEXT = """version = 1
[[lists]]
name = "main"
cues = [
  {number = 1, actions = [{type = "play", surfaces = "all", asset = "asset-1", loop = true}]},
  {number = 2},
]
"""
TARGET = {"surfaces": "all", "layer": 0}


@pytest.fixture
def operator(request, cluster_directory):
    operator = ListOperator(Cluster(cluster_directory, surface_count=1, voter_count=1))
    request.addfinalizer(operator.close)
    operator.start_cluster()
    operator.load_show(SHOW_TEXT)
    return operator


def make_action_operation(action_type, **fields):
    return {"verb": "actions", "actions": [{"type": action_type, **TARGET, **fields}]}


def test_level_before_stop_applies(operator):
    operations = [make_action_operation("level", level=0), {"verb": "stop"}]
    frame = operator.schedule_command("transport", operations=operations)
    operator.expect_action(frame, "level", level=0)
    operator.expect_play(operator.schedule_command("go"), 1, loop=True)
    operator.check_recording()


def test_goto_restores_a_layer_that_an_earlier_operation_stopped(operator):
    operations = [make_action_operation("stop"), {"verb": "goto", "cue_number": "2"}]
    frame = operator.schedule_command("transport", operations=operations)
    operator.expect_play(frame, 1, loop=True)
    operator.check_recording()


def test_go_before_pause_shows_the_first_frame(operator):
    frame = operator.schedule_command("transport", operations=[{"verb": "go"}, {"verb": "pause"}])
    operator.expect_play(frame, 1, loop=True)
    operator.expect_action(frame, "pause")
    operator.check_recording()
