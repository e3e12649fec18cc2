"""Desks and the web console use an address that moves between the voters."""

import os
import re
import signal
import socket
import subprocess
import time
from contextlib import ExitStack, closing

import pytest
from selenium.webdriver import Keys

from harness.browser import Browser
from harness.cluster import REPOSITORY
from harness.desks import DESK_HOST, FLOATING_HOST, OSC_PORT, Desk, DeskCluster
from harness.protocols import OscClient, add_length_prefix, encode_osc, iterate_in_real_time
from harness.waiting import wait_until


@pytest.fixture
def cluster(cluster_directory):
    with closing(DeskCluster(cluster_directory)) as cluster:
        cluster.start_desk_show(f"floating_addresses = ['{FLOATING_HOST}']")
        yield cluster


def test_voters_serve_an_address_that_they_get_after_their_start(cluster):
    with Desk(FLOATING_HOST) as desk:
        for voter, number in [("voter-0", 10), ("voter-1", 20)]:
            cluster.assign_floating_address(voter)
            desk.send_osc("/alwaysReply", 1)
            desk.send_osc(f"/go/{number}")
            reply, host = desk.receive_reply()
            assert (reply["data"]["cue_number"], host) == (str(number), FLOATING_HOST)
            desk.send_msc_go(number + 5)
            cluster.wait_for_cue(number + 5, voter)
            with OscClient((FLOATING_HOST, OSC_PORT), DESK_HOST, socket.SOCK_STREAM) as client:
                client.send(add_length_prefix(encode_osc("/thump")))
                assert b"/reply/thump" in client.recv(65536)
            cluster.disconnect_host(voter)
            if voter == "voter-0":
                cluster.wait_for_status(
                    lambda status: status["ready"] and status["leader"] not in (None, "voter-0"),
                    "another leader",
                    "voter-1",
                )


def fire_go(page, number):
    page.wait_for_text("#cues", str(number))
    page.wait_until_enabled("#go")
    page.press_keys(Keys.SPACE)
    page.wait_for_text("#feedback", f"GO {number}: frame")


def test_console_survives_reloads_while_its_voter_is_dead(cluster):
    floating_url = f"http://{FLOATING_HOST}:7811/"
    asks_before_unload = "return !dispatchEvent(new Event('beforeunload', {cancelable: true}))"
    cluster.assign_floating_address("voter-0")
    with closing(Browser()) as page:
        page.driver.get(f"{floating_url}#token={cluster.token}&console=booth")
        page.wait_for_text("#cluster-state", "Show safe")
        assert not page.driver.execute_script("return isSecureContext")

        cluster.disconnect_host("voter-0")
        cluster.assign_floating_address("voter-1")
        page.driver.refresh()
        page.wait_for_text("#alarms", "voter-0")
        assert page.driver.current_url == floating_url
        wait_until(lambda: not page.driver.execute_script(asks_before_unload), "no confirmation")

        # No voter has the address now.
        cluster.run_on_host("voter-1", ["ip", "address", "flush", "to", FLOATING_HOST])
        wait_until(lambda: page.driver.execute_script(asks_before_unload), "a confirmation")
        page.press_keys(Keys.F5)
        wait_until(lambda: page.driver.current_url != floating_url, "another address")
        page.wait_for_text("#access", "Operator")
        page.wait_for_text("#alarms", "voter-0")
        fire_go(page, 1)
        page.wait_for_text("#decisions", "booth")
        assert cluster.token not in page.driver.current_url
        assert page.list_errors() == []


def start_keepalived(cluster, voter, stack):
    """With the configuration of the manual."""
    manual = (REPOSITORY / "docs/operating/desks.md").read_text()
    text = re.search(r"```text\n(global_defs.*?)```", manual, re.DOTALL)[1]
    text = text.replace("192.0.2.10", FLOATING_HOST).replace("eth0", "eth1")
    text = text.replace("HOST", cluster.nodes[voter]["host"])
    text = text.replace("PRIORITY", str(250 - 50 * cluster.voters.index(voter)))
    directory = cluster.directory / f"keepalived-{voter}"
    directory.mkdir()
    (directory / "conf").write_text(text)
    command = ["/usr/sbin/keepalived", "--dont-fork", "--log-console", "--no-syslog", "--vrrp"]
    command += ["-f", directory / "conf", "-p", directory / "pid", "-r", directory / "vrrp.pid"]
    log = stack.enter_context((directory / "log").open("w"))
    process = subprocess.Popen(cluster.get_host_command(voter, command), stdout=log, stderr=log)
    stack.enter_context(process)
    stack.callback(process.terminate)


@pytest.mark.skipif("CUELOCK_TEST_KEEPALIVED" not in os.environ, reason="see desks.md")
@pytest.mark.parametrize("fault", ["host", "process", "stall"])
def test_keepalived_moves_the_address(cluster, fault):
    go_count, interval_s, fault_index = 500, 0.01, 50
    with ExitStack() as stack:
        for voter in cluster.voters:
            start_keepalived(cluster, voter, stack)

        def find_owner():
            owners = [
                voter
                for voter in cluster.voters
                if subprocess.check_output(
                    cluster.get_host_command(voter, ["ip", "address", "show", "to", FLOATING_HOST])
                )
            ]
            return len(owners) == 1 and owners[0]

        wait_until(find_owner, "one owner of the address")
        # The first election ends within this time, and the fault gets a random phase.
        time.sleep(2 + os.urandom(1)[0] / 256)
        owner = find_owner()
        desk = stack.enter_context(Desk(FLOATING_HOST))
        for index in iterate_in_real_time(go_count, interval_s):
            if index == fault_index and fault == "host":
                cluster.disconnect_host(owner)
            elif index == fault_index and fault == "process":
                cluster.end_nodes([owner], signal.SIGKILL)
            elif index == fault_index:
                cluster.signal_nodes([owner], signal.SIGSTOP)
            desk.send_osc(f"/go/{index + 1}")
        cluster.wait_for_cue(go_count, next(voter for voter in cluster.voters if voter != owner))
    if fault == "stall":
        cluster.signal_nodes([owner], signal.SIGCONT)
    numbers = [int(cue["cue_number"]) for cue in cluster.finish_show() if "cue_number" in cue]
    assert numbers == sorted(set(numbers))
    print(f"fault={fault} lost_go_count={go_count - len(numbers)} interval_s={interval_s}")
