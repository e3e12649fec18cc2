"""`rig export`, `rig diff` and `rig apply` on a running cluster."""

import csv
import json
import re
import signal
import subprocess
import tomllib
from contextlib import ExitStack, closing

from harness.background import start_cuelock
from harness.cluster import BINARY, Cluster, run_cuelock
from harness.show import Show
from harness.waiting import wait_until

from .test_stored_formats import ARCHIVES, extract_cluster

GROUP = '\n[[groups]]\nname = "{}"\nsurfaces = {}\n'
ADDED_SURFACE = '\n[[surfaces]]\nname = "apron"\nplayers = ["new-a", "new-b"]\n'
ADDED_HOSTS = """[hosts]
new-a = { address = "127.1.0.1", rack = "rack-0" }
new-b = { address = "127.1.0.2", rack = "rack-1" }
"""
GENERATED_RIG = """version = 1
voters = ["one", "two", "three"]
sinks = ["one", "two"]
settings = { frame_rate = "60" }

[hosts]
one = { address = "127.2.0.1", rack = "rack-0" }
two = { address = "127.2.0.2", rack = "rack-1" }
three = { address = "127.2.0.3", rack = "rack-2" }

[[surfaces]]
name = "wall"
players = ["one", "two"]

[[surfaces]]
name = "side"
players = ["two", "three"]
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


def wait_for_surfaces(cluster, names):
    """Until every voter has exactly these surfaces, in service and with a standby."""
    for voter in cluster.voters:
        cluster.wait_for_status(
            lambda status: [surface["name"] for surface in status["surfaces"]] == names
            and all(surface["in_service"] and surface["standby"] for surface in status["surfaces"]),
            f"the surfaces {names}",
            voter,
        )


def wait_until_in_service(names):
    """The same through the command, for the cluster in CUELOCK_CLUSTER."""

    def is_complete():
        output = subprocess.run([BINARY, "status", "--json"], capture_output=True).stdout
        surfaces = json.loads(output or "{}").get("surfaces", [])
        return [
            item["name"] for item in surfaces if item["in_service"] and item["standby"]
        ] == names

    wait_until(is_complete, f"the surfaces {names}")


def get_layers(cluster):
    _, reply = cluster.send_http_request("voter-0", "GET", "/v1/layers")
    return {surface["name"]: surface["layers"] for surface in reply["surfaces"]}


def list_failed_checks(cluster):
    """Omits the checks that depend on this machine."""
    command = [BINARY, "preflight", "--json", "--cluster", cluster.directory]
    checks = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)["checks"]
    names = {"hosts", "versions", "redundancy", "show"}
    assert names <= {check["name"] for check in checks}
    return [check for check in checks if check["name"] in names and check["status"] == "failed"]


def stop_and_verify(show):
    """Returns, for each surface, its verdict on the display at every tick."""
    cluster = show.cluster
    show.end_nodes(cluster.sinks, signal.SIGTERM)
    show.end_nodes(list(cluster.processes), signal.SIGTERM)
    run_cuelock("verify", cluster.directory, "--strict")
    verdicts = {}
    for row in csv.DictReader(run_cuelock("export", "frames", cluster.directory).stdout.split()):
        if row["verdict"] in ("presented", "blank"):
            verdicts.setdefault(row["surface"], []).append(row["verdict"][0])
    return {surface: "".join(letters) for surface, letters in verdicts.items()}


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


def test_change_under_load_survives_the_leader(cluster_directory):
    with start_show(cluster_directory, sink_count=2) as show:
        cluster = show.cluster
        show.workload.start_consoles()
        show.workload.wait_for_acknowledgements()
        cluster.run_command("go")
        text = remove_surface(export_rig(cluster), "surface-1")
        text = add_surface(rename_surface(text, "surface-2", "top"))
        text += GROUP.format("pair", ["top", "apron"])
        path = cluster.directory.parent / "rig.toml"
        path.write_text(text)

        command = [BINARY, "rig", "apply", path, "--cluster", cluster.directory]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            # The voters now have two numbers of surfaces.
            assert any(line.startswith("Restarted") for line in process.stdout)
            leader = cluster.wait_for_leader()
            show.end_nodes([leader])
            process.communicate()
        assert process.returncode == 1
        show.workload.wait_for_acknowledgements()
        show.start_nodes([leader])
        cluster.get_status(leader)
        assert "Start apron-a on 127.1.0.1" in run_rig(cluster, "apply", text).stdout

        for name in ("apron-a", "apron-b"):
            cluster._node_directories[name] = cluster.directory
            show.start_nodes([name])
        wait_for_surfaces(cluster, ["surface-0", "top", "apron"])
        assert list_differences(cluster, text) == []
        reply = json.loads(cluster.run_command("go", "--json").stdout)
        assert (reply["cue_number"], reply["skipped_surfaces"]) == ("2", ["surface-1"])
        wait_until(lambda: get_layers(cluster)["apron"], 'the cue for "all" on apron')
        show.wait_past_frame(show.acknowledge_play_cue(["pair"])["assigned_frame"])
        show.workload.drain_consoles()

        verdicts = stop_and_verify(show)
        assert re.fullmatch("b*p+", verdicts["surface-0"]) and re.fullmatch("b*p+", verdicts["top"])
        assert re.fullmatch("b*p+b+", verdicts["surface-1"])
        assert re.fullmatch("b+p+", verdicts["apron"])
        output_directory = cluster.directory.parent / "report"
        run_cuelock("report", cluster.directory, "--output", output_directory)
        pages = "".join(page.read_text() for page in output_directory.glob("*.html"))
        assert "rename the surface surface-2 to top" in pages


def test_festival_runs_a_part_of_the_rig(cluster_directory):
    with start_show(cluster_directory, voter_count=3) as show:
        cluster = show.cluster
        text = export_rig(cluster)
        installed = (cluster.directory / "cluster.toml").read_text()
        refusal = run_rig(cluster, "apply", add_surface(text), expected_status=1).stderr
        assert "--restart-sink" in refusal and "Nothing was changed" in refusal
        assert (cluster.directory / "cluster.toml").read_text() == installed

        festival = rename_surface(remove_surface(text, "surface-1"), "surface-2", "top")
        run_rig(cluster, "apply", festival)
        players = cluster.get_players("surface-1")
        show.end_nodes(players)
        assert [item["name"] for item in tomllib.loads(export_rig(cluster))["surfaces"]] == [
            "surface-0",
            "top",
        ]
        cluster.run_command("surface", "enable", "surface-1", expected_status=2)
        cluster.run_command("show", "load")
        cluster.run_command("restart", "--all")
        assert list_failed_checks(cluster) == []
        reply = json.loads(cluster.run_command("go", "--json").stdout)
        assert reply["skipped_surfaces"] == ["surface-1"]

        run_rig(cluster, "apply", text)
        show.start_nodes(players)
        wait_for_surfaces(cluster, cluster.surfaces)
        verdicts = stop_and_verify(show)
        assert re.fullmatch("b*p+", verdicts["surface-0"])
        assert re.fullmatch("b*p+", verdicts["surface-2"])
        assert re.fullmatch("b*p+b+p+", verdicts["surface-1"])


def test_players_move_and_the_rig_gets_a_second_network(cluster_directory):
    with start_show(cluster_directory, voter_count=3, sink_count=2) as show:
        cluster = show.cluster
        text = export_rig(cluster).replace(cluster.nodes["surface-1-a"]["host"], "127.0.9.1")
        text = re.sub(
            r'address = "127\.(\d+)(\S+)",',
            lambda match: f'{match[0]} second_address = "127.{int(match[1]) + 1}{match[2]}",',
            text,
        )
        run_rig(cluster, "apply", text)
        wait_for_surfaces(cluster, cluster.surfaces)
        for name in [*cluster.voters, *cluster.sinks]:
            cluster.wait_for_status(
                lambda status: status["networks"] == [{"down": []}] * 2, "both networks", name
            )
        assert list_failed_checks(cluster) == []
        for surface, verdicts in stop_and_verify(show).items():
            assert re.fullmatch("b*p+", verdicts), f"{surface}: {verdicts}"


def test_nodes_with_an_earlier_layout_fetch_the_current_one(cluster_directory):
    with start_show(cluster_directory, voter_count=3, sink_count=2) as show:
        cluster = show.cluster
        earlier_layout = (cluster.directory / "cluster.toml").read_text()
        run_rig(cluster, "apply", add_surface(export_rig(cluster)))
        for name in ("apron-a", "apron-b"):
            cluster._node_directories[name] = cluster.directory
            show.start_nodes([name])
        names = [*cluster.surfaces, "apron"]
        wait_for_surfaces(cluster, names)
        show.acknowledge_play_cue(["apron"])

        for name in ("voter-1", "sink-1"):
            show.end_nodes([name])
            path = cluster.copy_cluster_directory([name]) / "cluster.toml"
            path.unlink()
            path.write_text(earlier_layout)
            show.start_nodes([name])
            wait_until(lambda: "apron" in path.read_text(), f"the current layout on {name}")
            cluster.wait_for_status(lambda status: status["redundant"], "redundancy", name)
        wait_for_surfaces(cluster, names)
        show.wait_past_frame(show.acknowledge_play_cue(names)["assigned_frame"])
        stop_and_verify(show)


def test_overtaken_apply_fails_and_can_be_repeated(cluster_directory):
    with start_show(cluster_directory) as show:
        cluster = show.cluster
        path = cluster.directory.parent / "rig.toml"
        text = export_rig(cluster)
        path.write_text(remove_surface(text, "surface-1"))
        command = [BINARY, "rig", "apply", path, "--cluster", cluster.directory]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as process:
            assert any(line.startswith("Restarted") for line in process.stdout)
            # Four voters have yet to restart. This is what a second command would install.
            installed = cluster.directory / "cluster.toml"
            path.write_text(installed.read_text().replace("rig_revision = 1", "rig_revision = 2"))
            path.replace(installed)
            assert "another `rig apply` has installed revision 2" in process.stdout.read()
        assert process.returncode == 1
        run_rig(cluster, "apply", text)
        wait_for_surfaces(cluster, cluster.surfaces)


def test_cluster_of_the_first_release_gains_a_surface(cluster_directory, monkeypatch):
    directory, path = cluster_directory, cluster_directory.parent / "rig.toml"
    monkeypatch.setenv("CUELOCK_CLUSTER", str(directory))
    extract_cluster(ARCHIVES[0], directory)
    with ExitStack() as stack:
        processes = [stack.enter_context(start_cuelock(directory.parent, "up", directory))]
        run_cuelock("status", "--wait", "ready")
        text = rename_surface(run_cuelock("rig", "export").stdout, "surface-0", "top")
        path.write_text(add_surface(text))
        run_cuelock("rig", "apply", path, "--restart-sink")
        processes.append(stack.enter_context(start_cuelock(directory, "up", directory)))
        wait_until_in_service(["top", "apron"])
        play = ["cue", "play", "asset-0", "--surfaces", "all", "--json"]
        assert not json.loads(run_cuelock(*play).stdout).get("skipped_surfaces")
        for process in processes:
            process.send_signal(signal.SIGINT)
            assert process.wait() == 0
    run_cuelock("verify", directory)


def test_generated_hosts_follow_the_change(cluster_directory, monkeypatch):
    root, path = cluster_directory.parent, cluster_directory.parent / "rig.toml"
    path.write_text(GENERATED_RIG)
    run_cuelock("rig", "generate", path, cluster_directory)
    monkeypatch.setenv("CUELOCK_CLUSTER", str(cluster_directory / "operator"))
    with ExitStack() as stack:

        def start_hosts(directory, names):
            for name in names:
                stack.enter_context(start_cuelock(directory / name, "up", directory / name))

        start_hosts(cluster_directory, ["one", "two", "three"])
        wait_until_in_service(["wall", "side"])
        text = add_surface(rename_surface(remove_surface(GENERATED_RIG, "wall"), "side", "top"))
        # A new process on a host that has some already.
        path.write_text(re.sub("new-b = .*", "", text.replace('"new-b"]', '"two"]')))
        generate = ["rig", "generate", path, root / "new", "--keys-from", cluster_directory / "one"]
        assert "rig apply" in run_cuelock(*generate, expected_status=2).stderr
        run_cuelock("rig", "apply", path)
        run_cuelock(*generate)
        units = (root / "new/two/units").read_text()
        assert "@side-a" in units and "@apron-b" in units and "@wall" not in units
        start_hosts(root / "new", ["new-a"])
        stack.enter_context(start_cuelock(root, "node", cluster_directory / "two", "apron-b"))
        wait_until_in_service(["top", "apron"])
        run_cuelock("cue", "play", "asset-0", "--surfaces", "all")
        run_cuelock("collect", root / "archive")
    run_cuelock("verify", root / "archive")
