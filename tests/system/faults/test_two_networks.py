"""Either of two networks fails, for every host or for one."""

import json
import socket
from contextlib import closing

import pytest
from selenium.webdriver import Keys

from harness import network
from harness.browser import Browser
from harness.protocols import OscClient, add_length_prefix, encode_osc
from harness.replacement import replace_node
from harness.show import Show
from harness.two_networks import BridgedCluster
from harness.waiting import wait_until


@pytest.fixture
def bridged_show(cluster_directory, scale):
    with closing(Show(BridgedCluster(cluster_directory, scale.surface_count))) as show:
        show.start_load()
        yield show


@pytest.fixture
def cluster(cluster_directory):
    with closing(BridgedCluster(cluster_directory, 2, voter_count=3, spare_count=1)) as cluster:
        yield cluster


def get_metrics(cluster, name):
    with closing(cluster.create_connection(name)) as connection:
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {cluster.token}"})
        return connection.getresponse().read().decode()


def test_either_network_fails_silently_under_load(bridged_show):
    show, cluster = bridged_show, bridged_show.cluster
    with cluster.fail_network(2):
        show.workload.wait_for_acknowledgements(200)
        cluster.wait_for_down_nodes([], cluster.nodes)
    cluster.wait_for_down_nodes([], [])
    show.workload.drain_consoles()
    cluster.client_network = 2
    for console in [*show.workload.consoles, show.console]:
        console.close()
    show.workload.start_consoles()
    with cluster.fail_network(1):
        show.workload.wait_for_acknowledgements(200)
        cluster.wait_for_down_nodes(cluster.nodes, [])
        show.check_promises()


def test_host_that_has_lost_a_network_runs_and_is_named(cluster):
    voter, player = "voter-1", cluster.players[0]
    cluster.set_interface(voter, 1, is_up=False)
    cluster.start_nodes([*cluster.nodes, *cluster.spares])
    rules = (
        'chain input { type filter hook input priority raw; iifname "eth2" ip protocol udp drop; }'
    )
    cluster.run_on_host(player, [network.NFT, "-f", "-"], f"table ip fault {{\n{rules}\n}}\n")
    cluster.client_network = 2
    cluster.wait_for_redundancy()
    cluster.wait_for_down_nodes([voter], [player])

    assert f'cuelock_network_down{{network="2",node="{player}"}} 1' in get_metrics(cluster, "sink")
    report = json.loads(cluster.run_command("preflight", "--json", expected_status=1).stdout)
    findings = {check["name"]: check["findings"] for check in report["checks"]}
    assert [
        (finding["subject"], finding["problem"])
        for finding in findings["links"]
        if finding["problem"].startswith("reaches no host")
    ] == [
        (
            name,
            f"reaches no host on network {index + 1}, from {cluster.nodes[name]['hosts'][index]}",
        )
        for index, name in enumerate([voter, player])
    ]
    assert "has the alarm network_down" in [item["problem"] for item in findings["redundancy"]]

    cluster.set_interface(voter, 1, is_up=True)
    cluster.wait_for_down_nodes([], [player])
    cluster.client_network = 1
    assert cluster.get_status(voter)["node"] == voter


def test_consoles_commands_and_spares_work_without_the_first_network(cluster):
    with (cluster.directory / "cluster.toml").open("a") as cluster_file:
        cluster_file.write("[control]\nallowed_sources = ['10.2.1.1']\n")
    cluster.client_network = 2
    with cluster.fail_network(1):
        cluster.start_nodes([*cluster.nodes, *cluster.spares])
        cluster.wait_for_redundancy()
        cluster.run_command("go")
        voter = cluster.nodes["voter-0"]
        address = voter["hosts"][1], voter["osc_port"]
        with OscClient(address, "10.2.1.1") as client:
            assert client.request_result("/thump") == "thump"
        with OscClient(address, "10.2.1.1", socket.SOCK_STREAM) as client:
            client.send(add_length_prefix(encode_osc("/thump")))
            assert wait_until(lambda: client.recv(65536), "the reply").count(b"/reply/thump") == 1

        replace_node(cluster, "voter-2", "--with", "spare-0")
        cluster.wait_for_redundancy()
        assert cluster.nodes["voter-2"]["spare"] == "spare-0"


def test_web_console_continues_on_the_second_network(cluster):
    cluster.start_nodes(cluster.nodes)
    cluster.wait_for_redundancy()
    with closing(Browser()) as page:
        page.driver.get(f"{cluster.nodes['voter-0']['http_url']}/#token={cluster.token}")
        page.wait_for_text("#cluster-state", "Show safe")
        with cluster.fail_network(1):
            page.wait_for_text("#alarms", "Network 1 is down")
            page.wait_until_enabled("#go")
            page.press_keys(Keys.SPACE)
            page.wait_for_text("#feedback", "GO 1: frame")
        assert page.list_errors() == []


def test_media_is_pushed_and_repaired_without_the_first_network(cluster, tmp_path):
    player = cluster.players[0]
    damaged_path = cluster.get_media_directory(player) / "asset-1.media"
    intact_content = damaged_path.read_bytes()
    damaged_path.unlink()
    source_directory = tmp_path / "clips"
    source_directory.mkdir()
    (source_directory / "intro.mov").write_bytes(b"intro" * 1000)
    (source_directory / "assets.csv").write_text("file,frames,fps\nintro.mov,60,60\n")
    cluster.client_network = 2
    with cluster.fail_network(1):
        cluster.start_nodes([*cluster.nodes, *cluster.spares])
        cluster.wait_for_redundancy()
        wait_until(
            lambda: damaged_path.exists() and damaged_path.read_bytes() == intact_content,
            "the repair",
        )
        cluster.run_command("media", "push", source_directory)
    for name in cluster.players:
        (path,) = cluster.get_media_directory(name).glob("versions/*/intro.media")
        assert path.read_bytes() == b"intro" * 1000
