"""The commands and the HTTP interface as an operator uses them: exit statuses and bad input."""

import json
import re
import shutil
import signal
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.background import list_node_process_ids, start_cuelock
from harness.cluster import COMMAND_TIMEOUT_S, REPOSITORY, Cluster, run_cuelock
from harness.waiting import wait_until

STOP = {"type": "stop", "surfaces": ["surface-0"], "layer": 0}
PLAY = STOP | {"type": "play", "asset": "asset-0"}
# Five voters, two sinks and two players for each of two surfaces.
NODE_COUNT = 11


@pytest.fixture
def cluster(cluster_directory, monkeypatch):
    monkeypatch.setenv("CUELOCK_CLUSTER", str(cluster_directory))
    return Cluster(cluster_directory, surface_count=2, sink_count=None)


@contextmanager
def run_cluster(cluster):
    with start_cuelock(cluster.directory.parent, "up", cluster.directory) as process:
        run_cuelock("status", "--wait", "redundant")
        assert len(list_node_process_ids(cluster.directory.parent)) == NODE_COUNT
        yield
        process.send_signal(signal.SIGINT)
        assert process.wait(COMMAND_TIMEOUT_S) == 0
        assert list_node_process_ids(cluster.directory.parent) == []


def export_request_ids(cluster):
    lines = run_cuelock("export", "cues", cluster.directory).stdout.splitlines()
    return [json.loads(line)["request_id"] for line in lines]


def post_cues(cluster, body, node="voter-0", token=None):
    text = body if isinstance(body, str) else json.dumps(body)
    return cluster.send_http_request(node, "POST", "/v1/cues", text, token)


@pytest.mark.parametrize(
    "command, expected_text",
    [
        ("init {new} --voters 4", "voters"),
        ("init {new} --surfaces 0", "surfaces"),
        ("init {new} --surfaces floor,,wall", "--surfaces"),
        ("init {new} --frame-rate fast", "fast"),
        ("init {existing}", "{existing}"),
        ("nodes {new}", "{new}"),
        ("node {existing} voter-9", "voter-9"),
        ("verify {new}", "{new}"),
        ("export frames {new}", "{new}"),
        ("cue play asset-9 --surfaces all", "asset-9"),
        ("cue stop --surfaces surface-9", "surface-9"),
        ("cue fade 2 --duration-frames 1 --surfaces all", "opacity"),
        ("cue --file {new}", "{new}"),
        ("surface disable surface-9", "surface-9"),
        ("demo --surfaces 0", "--surfaces"),
        ("launch", "launch"),
    ],
)
def test_bad_usage_exits_with_2_and_names_the_cause(cluster, tmp_path, command, expected_text):
    paths = {"new": tmp_path / "new", "existing": cluster.directory}
    result = run_cuelock(*(word.format(**paths) for word in command.split()), expected_status=2)
    assert expected_text.format(**paths) in result.stderr
    assert not paths["new"].exists()
    assert (cluster.directory / "operator.token").read_text().strip() == cluster.token


def test_configuration_error_names_the_file_and_field(cluster):
    path = cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace("lead_frames = 3", 'lead_frames = "three"'))
    message = run_cuelock("up", cluster.directory, expected_status=2).stderr
    assert "cluster.toml" in message and "lead_frames" in message


def test_cluster_that_never_ran_fails_status_and_verify(cluster):
    run_cuelock("status", expected_status=1)
    result = run_cuelock("verify", cluster.directory, "--json", expected_status=1)
    assert "empty_recording" in json.loads(result.stdout)["violations"]


def test_operator_session(cluster):
    def send_cue(request_id, *arguments, expected_status=0):
        options = ["--surfaces", "all", "--request-id", request_id, "--json"]
        result = run_cuelock("cue", *arguments, *options, expected_status=expected_status)
        return json.loads(result.stdout)

    with run_cluster(cluster):
        _, rig = cluster.send_http_request("voter-0", "GET", "/v1/rig")
        assert repr(rig["frames_per_second"]) == "60"
        play = ["play", "asset-1", "--max-delay-frames", 600]
        reply = send_cue("opening", *play)
        assert send_cue("opening", *play) == reply
        assert send_cue("opening", "stop", expected_status=1)["reason"] == "request_id_reused"
        late_stop = ["stop", "--at-frame", 0, "--max-delay-frames", 0]
        assert send_cue("late", *late_stop, expected_status=1)["reason"] == "too_late"
        run_cuelock("surface", "disable", "surface-1")
        blackout = send_cue("blackout", "stop", "--delay-frames", 36000)
        assert blackout["skipped_surfaces"] == ["surface-1"]
        run_cuelock("surface", "enable", "surface-1")
        run_cuelock("cancel", "blackout")
        run_cuelock("cancel", "never-sent", expected_status=1)
        cluster.wait_for_frame(reply["assigned_frame"] + 20)
    assert export_request_ids(cluster) == ["opening"]
    run_cuelock("verify", cluster.directory)

    frame_log = cluster.get_data_directory("sink") / "frames/00000001.frames"
    content = bytearray(frame_log.read_bytes())
    content[len(content) // 2] ^= 1
    frame_log.write_bytes(content)
    assert "damaged_recording" in run_cuelock("verify", cluster.directory, expected_status=1).stdout
    run_cuelock("export", "frames", cluster.directory, expected_status=1)


def test_first_show_warns_of_inactive_media_and_muted_outputs(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("clips").mkdir()
    Path("clips/Logo.png").write_text("content")
    Path("clips/assets.csv").write_text("file,frames,fps\nLogo.png,600,60\n")
    Path("Tonight.csv").write_text("Cue,Surfaces,Asset\n7,all,Logo\n")
    # The option takes precedence over CUELOCK_CLUSTER, so the voters get no manifest.
    shutil.copytree(cluster.directory, "remote")
    remote = ["--cluster", "remote"]
    assert "cuelock media activate" in run_cuelock("media", "stage", "clips", *remote).stdout
    assert '600  "Logo"' in run_cuelock("media", "list", *remote).stdout
    run_cuelock("show", "import", "Tonight.csv", "--output", "tonight.toml", *remote)
    with run_cluster(cluster):
        assert "11 of 11 nodes are already running" in run_cuelock("up", expected_status=1).stderr
        assert "show import" in run_cuelock("show", "load", "Tonight.csv", expected_status=2).stderr
        message = run_cuelock("show", "load", "tonight.toml", *remote, expected_status=2).stderr
        assert "voter-0: tonight.toml:" in message and "Copy remote/versions" in message

        run_cuelock("media", "stage", "clips")
        expected_warning = '"Logo" (cue 7 of main)'
        assert expected_warning in run_cuelock("show", "load", "tonight.toml").stderr
        refusal = run_cuelock("go", 7, expected_status=1)
        assert "Cue 7 of main" in refusal.stdout and expected_warning in refusal.stderr
        assert "ALARM show_asset_missing" in run_cuelock("status").stdout
        assert run_cuelock("media", "activate").stderr == ""
        status_text = run_cuelock("status").stdout
        assert '"Tonight"' in status_text and "show_asset_missing" not in status_text

        play = ["cue", "play", "logo.png", "--surfaces", "Surface-0..surface-1"]
        assert run_cuelock(*play).stderr == ""
        run_cuelock("mute")
        for command in (play, ["start", 7]):
            assert "outputs are muted" in run_cuelock(*command).stderr
        assert expected_warning in run_cuelock("media", "rollback", "--force").stderr


def test_up_starts_only_the_units_of_a_generated_directory(cluster_directory, tmp_path):
    run_cuelock(
        "init", cluster_directory, "--surfaces", "wall, floor", "--voters", 1, "--assets", 1
    )
    (cluster_directory / "units").write_text("cuelock@floor-a.service\n")
    with start_cuelock(tmp_path, "up", cluster_directory) as process:
        assert process.stdout.readline().startswith("Started 1 of 7 nodes")
    result = run_cuelock("status", cluster_directory, "--wait", "redundant", expected_status=1)
    assert "never redundant" in result.stderr


def test_bad_requests_are_refused_and_run_nothing(cluster):
    cue = {"request_id": "invalid", "actions": [STOP], "max_delay_frames": 600}
    valid_cue = cue | {"request_id": 'valid "é", \\'}
    viewer_token = (cluster.directory / "viewer.token").read_text().strip()
    with run_cluster(cluster):
        for fields, field_name in [
            ({"request_id": ""}, "request_id"),
            ({"request_id": "x" * 129}, "request_id"),
            ({"actions": []}, "actions"),
            ({"actions": [STOP, STOP | {"layer": 16}]}, "actions[1].layer"),
            ({"actions": [PLAY | {"asset": "asset-9"}]}, "actions[0].asset"),
            ({"actions": [PLAY | {"position_frames": 600}]}, "actions[0].position_frames"),
            ({"at_frame": 2**40}, "at_frame"),
            ({"at_frame": 9, "delay_frames": 9}, "delay_frames"),
            ({"delay": 9}, "delay"),
        ]:
            http_status, reply = post_cues(cluster, cue | fields)
            assert (http_status, reply["reason"]) == (400, "invalid_request")
            assert field_name in reply["message"]
        for (http_status, reply), expected in [
            (post_cues(cluster, '{"request_id": '), (400, "invalid_json")),
            (post_cues(cluster, cue, token="wrong"), (401, "unauthorized")),
            (post_cues(cluster, cue, token=viewer_token), (403, "forbidden")),
            (post_cues(cluster, cue, node="sink"), (404, "not_found")),
            (post_cues(cluster, [cue] * 10_001), (413, "too_large")),
        ]:
            assert (http_status, reply["reason"]) == expected
        cues = [cue | {"request_id": "in-file"}, cue | {"actions": []}]
        run_cuelock("cue", "--file", "-", stdin_text=json.dumps(cues), expected_status=2)
        http_status, replies = post_cues(cluster, [cue | {"actions": []}, valid_cue])
        assert http_status == 200
        assert [reply["status"] for reply in replies] == ["refused", "acknowledged"]
    assert export_request_ids(cluster) == [valid_cue["request_id"]]


@pytest.mark.usefixtures("cluster_directory")
@pytest.mark.parametrize("is_interrupted", [False, True], ids=["complete", "interrupted"])
def test_demo_leaves_no_process(tmp_path, is_interrupted):
    duration_s = 3600 if is_interrupted else 10
    with start_cuelock(tmp_path, "demo", "--surfaces", 2, "--duration", duration_s) as demo:
        wait_until(lambda: len(list_node_process_ids(tmp_path)) == NODE_COUNT, "the demo's nodes")
        if is_interrupted:
            demo.send_signal(signal.SIGINT)
        output, _ = demo.communicate(timeout=COMMAND_TIMEOUT_S)
        assert (demo.returncode != 0) == is_interrupted, output
        assert list_node_process_ids(tmp_path) == []


def test_trial_script_has_the_same_default_of_sinks_as_init():
    trial_help = subprocess.check_output(
        [REPOSITORY / "packaging/cuelock-trial", "--help"], text=True
    )
    (default,) = re.findall(r"per \d+ surfaces", run_cuelock("init", "--help").stdout)
    assert default in trial_help
