"""An export keeps what the file said, and a load loses no other edit."""

import json
import signal

from harness.cluster import run_cuelock


def edit_label(path, old_label, new_label):
    path.write_text(path.read_text().replace(f'"{old_label}"', f'"{new_label}"'))


def export_show(cluster):
    return cluster.run_command("show", "export").stdout


def test_load_of_an_outdated_export_is_refused(start_controlled_cluster, tmp_path):
    cluster = start_controlled_cluster()
    first, second, backup = paths = [tmp_path / f"{name}.toml" for name in "abc"]
    for path in paths:
        cluster.run_command("show", "export", "--output", path)
    edit_label(first, "Scene 1", "First edit")
    edit_label(second, "Scene 2", "Second edit")
    first_text = first.read_text()
    cluster.run_command("show", "load", first)
    assert cluster.send_http_request("voter-0", "POST", "/v1/show", first_text)[0] == 200

    result = cluster.run_command("show", "load", second, "--json", expected_status=1)
    assert json.loads(result.stdout)["reason"] == "show_changed"
    assert cluster.send_http_request("voter-0", "POST", "/v1/show", second.read_text())[0] == 409
    assert export_show(cluster) == first.read_text()

    edit_label(first, "First edit", "Third edit")
    cluster.run_command("show", "load", first)
    assert "Third edit" in export_show(cluster)
    for path, options in [(second, ["--force"]), (backup, [])]:
        cluster.run_command("show", "load", path, *options)
        assert export_show(cluster) == path.read_text()


def test_export_keeps_the_names_of_surfaces_and_groups(start_controlled_cluster):
    selections = ['["surface-0", "surface-1"]', '["wall", "surface-1"]', '"surface-0"', '"all"']
    actions = [f'{{ type = "stop", surfaces = {names}, layer = 0 }}' for names in selections]
    cluster = start_controlled_cluster(
        "",
        f"""surface_groups = [{{ name = "wall", surfaces = "surface-0" }}]
        lists = [{{ name = "main", cues = [{{ number = 1, actions = [{", ".join(actions)}] }}] }}]
        """,
    )
    assert cluster.surfaces == ["surface-0", "surface-1"]
    assert ",\n  ".join(actions) in export_show(cluster)


def test_check_uses_the_active_media(start_controlled_cluster, tmp_path):
    cluster = start_controlled_cluster()
    source_directory, show_path = tmp_path / "clips", tmp_path / "show.toml"
    source_directory.mkdir()
    (source_directory / "intro.bin").write_bytes(bytes(6000))
    (source_directory / "assets.csv").write_text("file,frames,fps\nintro.bin,60,60\n")
    result = cluster.run_command("media", "stage", source_directory, "--json")
    version = json.loads(result.stdout)["version"]
    show_path.write_text(
        """version = 1
        [[lists]]
        name = "main"
        cues = [{ number = 7, actions = [{ type = "play", surfaces = "all", asset = "intro" }] }]"""
    )
    check = ["show", "check", show_path, "--cluster", cluster.directory]
    assert "(cue 7 of main)" in run_cuelock(*check, expected_status=1).stderr
    run_cuelock(*check, "--media", version)

    cluster.run_command("media", "activate")
    run_cuelock(*check)
    cluster.wait_for_frame(cluster.get_status()["show_frame"] + 60)
    cluster.end_nodes(list(cluster.nodes), signal.SIGTERM)
    run_cuelock(*check)
    run_cuelock("show", "check", "--cluster", cluster.directory, expected_status=1)
