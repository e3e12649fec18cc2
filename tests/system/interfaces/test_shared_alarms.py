"""Every voter's page has the same alarms, in Chromium."""

import json
import signal
from contextlib import closing

from harness import network
from harness.browser import Browser
from harness.cluster import Cluster
from harness.waiting import wait_until


def open_pages(cluster, browser):
    windows = {}
    for voter in cluster.voters:
        browser.driver.switch_to.new_window("window")
        browser.driver.get(f"{cluster.nodes[voter]['http_url']}/#token={cluster.token}")
        windows[voter] = browser.driver.current_window_handle
    return windows


def wait_for_equal_alarms(browser, windows, *expected_texts):
    texts = {}

    def are_equal():
        for voter, window in windows.items():
            browser.driver.switch_to.window(window)
            texts[voter] = browser.get_text("#alarms")
        first, *others = set(texts.values())
        return not others and all(expected in first for expected in expected_texts)

    try:
        wait_until(are_equal, f"equal alarms with {expected_texts}")
    except TimeoutError as error:
        raise TimeoutError(f"{error}: {json.dumps(texts, indent=2)}") from None


def test_pages_of_all_voters_show_the_alarms_that_only_one_voter_has(cluster_directory):
    with (
        closing(Browser()) as browser,
        closing(Cluster(cluster_directory, surface_count=2, voter_count=3)) as cluster,
    ):
        cluster.start_nodes(cluster.nodes)
        cluster.wait_for_redundancy()
        windows = open_pages(cluster, browser)

        cluster.end_nodes(["sink"], signal.SIGKILL)
        wait_for_equal_alarms(browser, windows, "has no report that the sink is presenting")

        hosts = cluster.get_hosts(cluster.voters)
        with network.cut_both_ways(hosts, hosts):
            wait_for_equal_alarms(browser, windows, "knows no leader")
            reply = cluster.send_http_request("voter-1", "POST", "/v1/go", "{}")[1]
            assert not reply.get("log_index"), reply
            wait_for_equal_alarms(browser, windows, "voter-1: The last GO")
        assert browser.list_errors() == []
