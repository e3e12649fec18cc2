"""A version that was staged without the earlier ones gives their indexes to other names."""

import json
import shutil
import signal
from contextlib import closing

import pytest

from harness import media
from harness.cluster import Cluster
from harness.operator_commands import request_activation, run_request, stage_assets, start_nodes
from harness.waiting import wait_until

INTRO_SHOW = """version = 1
[[lists]]
name = "main"
[[lists.cues]]
number = 1
actions = [{type = "play", surfaces = "all", layer = 0, asset = "intro"}]
"""


@pytest.fixture
def cluster(cluster_directory):
    with closing(Cluster(cluster_directory, 1, voter_count=1)) as cluster:
        yield cluster


def load_show(cluster, text):
    path = cluster.directory / "tour.toml"
    path.write_text(text)
    assert run_request(cluster, "show", "load", path)["status"] == "acknowledged"


def list_cue_lists(cluster):
    _, show = cluster.send_http_request("voter-0", "GET", "/v1/show")
    return [cue_list["name"] for cue_list in show["lists"]]


def stage_without_earlier_versions(cluster):
    shutil.rmtree(cluster.directory / "versions")
    return stage_assets(cluster.directory, ["encore", "intro"])


def test_activation_cannot_renumber_the_active_assets(cluster):
    version = stage_assets(cluster.directory, ["intro"])
    start_nodes(cluster, cluster.nodes)
    media.wait_for_staged_version(cluster, version)
    assert run_request(cluster, "media", "activate")["status"] == "acknowledged"
    wait_until(lambda: cluster.get_status("voter-0")["media_version"] == version, "the activation")
    reply = request_activation(cluster, stage_without_earlier_versions(cluster))
    assert reply.get("reason") == "invalid_request", reply
    assert "indexes of the active version" in reply["message"]


def test_voter_without_the_active_manifest_plays_no_other_file(cluster):
    version = stage_assets(cluster.directory, ["intro"])
    start_nodes(cluster, cluster.nodes)
    media.wait_for_staged_version(cluster, version)
    assert run_request(cluster, "media", "activate")["status"] == "acknowledged"
    cluster.end_nodes(["voter-0"], signal.SIGKILL)
    other_version = stage_without_earlier_versions(cluster)
    start_nodes(cluster, ["voter-0"])
    wait_until(lambda: cluster.get_status("voter-0")["media_version"] == version, "the activation")

    # On this voter "encore" has the index that the active version gives to "intro".
    action = {"type": "play", "surfaces": "all", "layer": 0, "asset": "encore"}
    body = json.dumps({"request_id": "play", "actions": [action]})
    _, reply = cluster.send_http_request("voter-0", "POST", "/v1/cues", body)
    assert reply.get("reason") == "manifest_missing", reply
    show_text = INTRO_SHOW.replace("intro", "encore")
    _, reply = cluster.send_http_request("voter-0", "POST", "/v1/show", show_text)
    assert reply.get("reason") == "invalid_show", reply
    assert request_activation(cluster, other_version).get("reason") == "invalid_request"


def test_activation_cannot_renumber_the_show_even_after_a_restart(cluster):
    stage_assets(cluster.directory, ["intro"])
    start_nodes(cluster, cluster.nodes)
    load_show(cluster, INTRO_SHOW)
    cluster.end_nodes(["voter-0"], signal.SIGKILL)
    version = stage_without_earlier_versions(cluster)
    start_nodes(cluster, ["voter-0"])
    media.wait_for_staged_version(cluster, version)
    wait_until(lambda: list_cue_lists(cluster) == ["main"], "the show")
    reply = request_activation(cluster, version)
    assert reply.get("reason") == "invalid_request", reply
    assert "indexes of the loaded show" in reply["message"]
    assert "another name" in cluster.run_command("show", "export", expected_status=1).stderr

    load_show(cluster, INTRO_SHOW.replace("intro", "asset-0").replace("main", "sample"))
    wait_until(lambda: list_cue_lists(cluster) == ["sample"], "the other show")
    assert run_request(cluster, "media", "activate")["status"] == "acknowledged"
    load_show(cluster, INTRO_SHOW)
