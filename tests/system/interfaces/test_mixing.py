"""Masters, crossfades, timed panics and canvases. Every presented frame is checked."""

from contextlib import closing

from harness.cluster import Cluster
from harness.list_operator import ListOperator

SHOW = """
version = 1
canvases = [{ name = "wall", surfaces = ["surface-2", "surface-0", "surface-1"], columns = 3 }]
[[lists]]
name = "main"
[[lists.cues]]
number = 1
actions = [{ type = "play", canvas = "wall", asset = "asset-0", loop = true }]
[[lists.cues]]
number = 2
disabled = true
actions = [{ type = "stop", surfaces = "wall" }]
[[lists.cues]]
number = 3
actions = [{ type = "play", surfaces = "wall", asset = "asset-1", duration = "20f" }]
"""
WALL_REGIONS = {
    "surface-2": [0, 0, 0.333333, 1],
    "surface-0": [0.333333, 0, 0.666666, 1],
    "surface-1": [0.666666, 0, 1, 1],
}


def run_action(operator, action_type, **fields):
    action = {"type": action_type, "surfaces": operator.cluster.surfaces, "layer": 0, **fields}
    frame = operator.schedule_command("cues", actions=[action])
    operator.expect_action(frame, action.pop("type"), **action)
    operator.cluster.wait_for_frame(frame + 4)


def test_frames_follow_canvases_crossfades_masters_and_a_timed_panic(cluster_directory):
    with closing(ListOperator(Cluster(cluster_directory, 3, voter_count=1))) as operator:
        operator.start_cluster()
        operator.load_show(SHOW)
        wall_frame = operator.schedule_command("go")
        for surface, region in WALL_REGIONS.items():
            operator.expect_play(wall_frame, 0, surfaces=[surface], region=region, loop=True)
        operator.cluster.wait_for_frame(operator.schedule_command("go") + 4)
        frame = operator.schedule_command("go")
        operator.expect_play(frame, 1, duration_frames=20)
        operator.cluster.wait_for_frame(frame + 4)

        assert list(cluster_directory.glob("**/.regions/0-333333-0-666666-1000000"))

        run_action(operator, "level", layer="master", level=0.5, surfaces=["surface-1"])
        run_action(operator, "level", layer="master", level=0, surfaces=["surface-2"])
        run_action(operator, "stop", duration_frames=30)
        play = {"type": "play", "layer": 1, "asset": "asset-2"}
        frame = operator.schedule_command(
            "cues", actions=[play | {"canvas": [["surface-1"], ["surface-0"]]}]
        )
        operator.expect_play(frame, 2, layer=1, surfaces=["surface-1"], region=[0, 0, 1, 0.5])
        operator.expect_play(frame, 2, layer=1, surfaces=["surface-0"], region=[0, 0.5, 1, 1])
        panic_frame = operator.schedule_command("panic", duration_frames=30)
        operator.expect_operation(panic_frame, "panic", duration_frames=30)

        assert operator.check_recording(panic_frame + 30) == ["1", "2", "3"]

    def collect_hashes(first_frame, last_frame):
        return {
            row["content_hash"]
            for row in operator.rows
            if row["verdict"] == "presented" and first_frame <= int(row["show_frame"]) <= last_frame
        }

    assert len(collect_hashes(panic_frame + 1, panic_frame + 29)) > 10
    assert len(collect_hashes(panic_frame + 30, panic_frame + 35)) == 1
