"""`rig export` and `rig diff` on a running cluster."""

import json
import re
from contextlib import closing

from harness.cluster import Cluster, run_cuelock
from harness.show import Show

GROUP = '\n[[groups]]\nname = "{}"\nsurfaces = {}\n'
ADDED_SURFACE = '\n[[surfaces]]\nname = "apron"\nplayers = ["new-a", "new-b"]\n'
ADDED_HOSTS = """[hosts]
new-a = { address = "127.1.0.1", rack = "rack-0" }
new-b = { address = "127.1.0.2", rack = "rack-1" }
"""


def start_show(directory, **options):
    show = Show(Cluster(directory, 3, **options))
    show.start_nodes(show.cluster.nodes)
    show.cluster.wait_for_redundancy()
    return closing(show)


def export_rig(cluster):
    return cluster.run_command("rig", "export").stdout


def remove_surface(text, name):
    text, count = re.subn(rf'\[\[surfaces\]\]\nname = "{name}"\nplayers = .*\n', "", text)
    assert count == 1
    return text


def rename_surface(text, name, new_name):
    return text.replace(f'name = "{name}"', f'name = "{new_name}"')


def add_surface(text):
    return text.replace("[hosts]\n", ADDED_HOSTS) + ADDED_SURFACE


def run_rig(cluster, verb, text, *arguments, **options):
    path = cluster.directory.parent / "rig.toml"
    path.write_text(text)
    return cluster.run_command("rig", verb, path, *arguments, **options)


def list_differences(cluster, text, **options):
    return json.loads(run_rig(cluster, "diff", text, "--json", **options).stdout)["differences"]


def test_export_and_diff_describe_a_cluster_from_init(cluster_directory):
    with start_show(cluster_directory, voter_count=3, spare_count=1) as show:
        cluster = show.cluster
        text = export_rig(cluster)
        assert list_differences(cluster, text) == []
        run_cuelock("rig", "check", cluster.directory.parent / "rig.toml")

        changed = add_surface(rename_surface(remove_surface(text, "surface-1"), "surface-2", "top"))
        differences = list_differences(cluster, changed + GROUP.format("pair", ["top", "apron"]))
        assert [(item["kind"], item["name"]) for item in differences] == [
            ("remove", "surface-1"),
            ("rename", "top"),
            ("add", "apron"),
            ("group", "pair"),
        ]
        assert differences[0]["cues"] == [f"main/{number}" for number in range(1, 41)]

        slower = text.replace("lead_frames = 3", "lead_frames = 4")
        (difference,) = list_differences(cluster, slower, expected_status=1)
        assert (difference["kind"], difference["name"]) == ("unsupported", "lead_frames")
        run_rig(cluster, "diff", text + "[[surfaces]]\n", expected_status=2)


def test_surface_disable_takes_a_group(cluster_directory):
    with start_show(cluster_directory, voter_count=1) as show:
        cluster = show.cluster
        with (cluster.directory / "show.toml").open("a") as file:
            file.write(
                '[[surface_groups]]\nname = "sides"\nsurfaces = ["surface-0", "surface-2"]\n'
            )
        cluster.run_command("show", "load")
        for verb, expected in [("disable", [False, True, False]), ("enable", [True] * 3)]:
            cluster.run_command("surface", verb, "sides", "--request-id", verb)
            cluster.wait_for_status(
                lambda status: [surface["in_service"] for surface in status["surfaces"]]
                == expected,
                f"the result of {verb}",
                "voter-0",
            )
        cluster.run_command("surface", "disable", "rear", expected_status=2)
