"""The operator console and the report, in Chromium."""

import csv
import json
import os
import signal
import statistics
import subprocess
import sys
import time
from contextlib import closing
from itertools import takewhile
from pathlib import Path

import pytest
from selenium.webdriver.common.keys import Keys

from harness import mock_voter, network
from harness.browser import Browser
from harness.cluster import BINARY, OBSERVER_HOST, Cluster, run_cuelock
from harness.waiting import wait_until
from harness.websocket_client import read_node_time_ms

MARKUP = "<img id=injected src=x onerror=alert(1)></td>&amp;"
FORMULA = '=HYPERLINK("x",1)'
# Above MIN_GO_INTERVAL_MS in web/transport.js.
GO_INTERVAL_S = 0.3

# Keeps the first `arguments[0]` GO messages of the page from being sent, as a failed link would.
INTERCEPT_GO_SCRIPT = """
const [interceptedCount, closeSocket] = arguments;
const send = WebSocket.prototype.send;
window.attempts = [];
WebSocket.prototype.send = function (text) {
  const { path, body } = JSON.parse(text);
  const attempt = { socket: this, body, deliverMessage: () => send.call(this, text) };
  if (path !== "/v1/go" || attempts.push(attempt) > interceptedCount) attempt.deliverMessage();
  else if (closeSocket) this.close();
};"""
DELIVER_GO_SCRIPT = """
const [{ socket, deliverMessage }] = attempts;
socket.addEventListener("message", ({ data }) => {
  const { body } = JSON.parse(data);
  if (body?.status) arguments[0](body);
});
deliverMessage();"""
# Records the page's requests, and withholds the first one for the path `heldPath`. A stall can make
# the page retry it on another voter, so its retries before any other command wait with it. With
# `stopsClock`, no timeout of the page expires afterwards, however slowly the test runs.
HOLD_REQUEST_SCRIPT = """
const [heldPath, stopsClock] = arguments;
const send = WebSocket.prototype.send;
const heldSends = [];
let heldId;
window.requests = [];
WebSocket.prototype.send = function (text) {
  const message = JSON.parse(text);
  delete message.deadline_ms;
  const request = { ...message, socket: this };
  request.deliverMessage = () => send.call(this, JSON.stringify(message));
  if (message.body) requests.push(request);
  if (heldId && message.path === heldPath && message.body.request_id === heldId)
    return heldSends.push(request.deliverMessage);
  if (message.body) heldId = undefined;
  if (message.path !== heldPath || window.attempts) return request.deliverMessage();
  heldId = message.body?.request_id;
  heldSends.push(request.deliverMessage);
  request.deliverMessage = () => {
    heldId = undefined;
    for (const sendMessage of heldSends) sendMessage();
  };
  window.attempts = [request];
  const time = performance.now();
  if (stopsClock) performance.now = () => time;
};"""
HOLD_NEXT_COMMAND_SCRIPT = """
const send = WebSocket.prototype.send;
WebSocket.prototype.send = function (text) {
  const { path, body } = JSON.parse(text);
  if (!body || path === "/v1/go") return send.call(this, text);
  WebSocket.prototype.send = send;
  window.attempts = [{ socket: this, deliverMessage: () => send.call(this, text) }];
};"""
DROP_COMMANDS_SCRIPT = """
const send = WebSocket.prototype.send;
window.requests = [];
WebSocket.prototype.send = function (text) {
  const message = JSON.parse(text);
  if (message.body) requests.push(message);
  else send.call(this, text);
};"""
SHIFT_CLICK_SCRIPT = """
document.getElementById(arguments[0]).dispatchEvent(new MouseEvent("click", { shiftKey: true }));"""
# The page keeps the playheads of its next status.
FREEZE_PLAYHEADS_SCRIPT = """
const parse = JSON.parse;
JSON.parse = (text) => parse(text, (key, value) =>
  key === "show" ? (window.frozenShow ??= value) : value);"""
# Makes every message look 5 s old, as on a congested link.
AGE_MESSAGES_SCRIPT = """
window.parseJson = JSON.parse;
JSON.parse = (text) => parseJson(text, (key, value) => key === "time_ms" ? value - 5000 : value);"""
# A timer that is set in an animation frame runs after that frame's layout and paint.
MEASURE_KEYS_SCRIPT = """
window.latencies = [];
addEventListener("keydown", ({ timeStamp }) =>
  requestAnimationFrame(() => setTimeout(() => latencies.push(performance.now() - timeStamp))));"""


@pytest.fixture
def browser(cluster_directory):
    """Each test has its own clock, and therefore its own Chromium."""
    with closing(Browser()) as browser:
        yield browser
        browser.driver.get("about:blank")
        assert browser.list_errors() == []


@pytest.fixture
def cluster(browser, tmp_path):
    with closing(Cluster(tmp_path / "cluster", surface_count=2, voter_count=3)) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_for_redundancy()
        yield cluster


@pytest.fixture
def page(cluster, browser):
    browser.driver.get(f"{cluster.nodes['voter-0']['http_url']}/#token={cluster.token}")
    browser.wait_for_text("#cluster-state", "Show safe")
    return browser


def press_go(page, expected_number):
    time.sleep(GO_INTERVAL_S)
    page.wait_until_enabled("#go")
    page.press_keys(Keys.SPACE)
    page.wait_for_text("#feedback", f"GO {expected_number}: frame")


def wait_for_active_voter(cluster, page):
    return wait_until(
        lambda: (name := page.get_text("#active-node")) in cluster.voters and name,
        "an active voter",
    )


def post_command(cluster, path, body):
    return cluster.send_http_request("voter-0", "POST", path, json.dumps(body))[1]


def stop_cluster(cluster):
    cluster.wait_for_frame(cluster.get_status()["show_frame"] + 10)
    cluster.end_nodes(["sink"], signal.SIGTERM)
    cluster.end_nodes(list(cluster.processes), signal.SIGTERM)


def export_cues(cluster):
    stop_cluster(cluster)
    lines = run_cuelock("export", "cues", cluster.directory).stdout.splitlines()
    return [json.loads(line) for line in lines]


def write_reports(cluster):
    return json.loads(run_cuelock("report", cluster.directory, "--json").stdout)


def test_keyboard_fires_each_go_once_and_panics_and_mutes(cluster, page):
    assert cluster.token not in page.driver.current_url
    press_go(page, 1)
    time.sleep(GO_INTERVAL_S)
    page.send_key_repeat(" ")
    # Space must not click the focused button.
    page.driver.execute_script("document.getElementById('mute').focus()")
    press_go(page, 2)
    assert not cluster.get_status()["muted"]
    assigned_text = wait_until(
        lambda: page.get_text("#cues > :nth-child(2) > :last-child"), "cue 2"
    )

    page.press_keys("M", shift=True)
    page.wait_for_text("#mute-banner", "Every output is black")
    assert cluster.get_status()["muted"]
    page.press_keys("R", shift=True)
    page.wait_until_hidden("#mute-banner")

    page.press_keys(Keys.ESCAPE)
    page.send_key_repeat("Escape")
    page.wait_until_hidden("#panic.confirming")
    assert cluster.get_status("voter-0")["chase_armed"]
    page.press_keys(Keys.ESCAPE, Keys.ESCAPE)
    page.wait_for_text("#feedback", "Panic: frame")
    page.wait_for_text("#chase-state", "Disarmed")

    cues = export_cues(cluster)
    assert [cue["cue_number"] for cue in cues] == ["1", "2"]
    assert int(assigned_text.split()[0]) == cues[1]["assigned_frame"]


def test_wall_moves_and_operates_a_surface(cluster, page):
    script = "return document.getElementById('pictures').toDataURL()"
    picture = page.driver.execute_script(script)
    wait_until(lambda: page.driver.execute_script(script) != picture, "another picture")

    tile = "#tiles > :nth-child(2)"
    page.click_button(tile)
    page.wait_for_text("#surface-name", "surface-1")
    state = cluster.wait_for_standby("surface-1")
    page.click_button("#takeover")
    page.wait_for_text("#feedback", ": done")
    cluster.wait_for_takeover(state)
    page.click_button("#drain-b")
    page.wait_for_text(tile, "B drained")
    page.wait_for_text(f"{tile} mark", "A")

    cluster.end_nodes(cluster.get_players("surface-1"), signal.SIGKILL)
    page.wait_for_text(tile, "Dark")
    page.wait_for_text("#alarms", "No player is working for surface-1")
    page.click_button("#service")
    page.wait_for_text(tile, "Out of service")
    press_go(page, 1)


def test_go_is_retried_with_its_request_id_and_never_runs_late(cluster, page):
    page.driver.execute_script(INTERCEPT_GO_SCRIPT, 1, True)
    press_go(page, 1)
    script = "return attempts.map(({ socket, body }) => [socket.url, body.request_id])"
    urls, request_ids = zip(*page.driver.execute_script(script))
    assert len(set(urls)) > 1 and len(set(request_ids)) == 1

    page.driver.refresh()
    page.driver.execute_script(INTERCEPT_GO_SCRIPT, 100, False)
    page.click_button("#go")
    page.wait_for_text("#feedback", "GO unconfirmed")
    assert page.driver.execute_async_script(DELIVER_GO_SCRIPT)["reason"] == "expired"
    assert [cue["cue_number"] for cue in export_cues(cluster)] == ["1"]


def list_sent_paths(page):
    return page.driver.execute_script("return requests.map(({ path }) => path)")


def wait_for_page_frames(page, frame_count):
    expected_frame = int(page.get_text("#show-frame")) + frame_count
    wait_until(lambda: int(page.get_text("#show-frame")) >= expected_frame, "later statuses")


def load_lists(cluster, label, names=("main", "encore")):
    cues = ", ".join(f"{{ number = {number}, label = '{label}' }}" for number in range(1, 6))
    lists = ", ".join(f"{{ name = '{name}', cues = [{cues}] }}" for name in names)
    show_file = f"version = 1\nlists = [{lists}]"
    assert cluster.send_http_request("voter-0", "POST", "/v1/show", show_file)[0] == 200


def freeze_show_status(page):
    page.wait_for_text("#cues", "1")
    page.driver.execute_script(FREEZE_PLAYHEADS_SCRIPT)
    wait_until(lambda: page.driver.execute_script("return window.frozenShow"), "a status")


def test_shift_space_does_not_press_the_focused_button(page):
    page.driver.execute_script(HOLD_REQUEST_SCRIPT, None)
    for button_id in ("stop", "panic", "mute"):
        page.driver.execute_script(f"document.getElementById('{button_id}').focus()")
        page.press_keys(Keys.SPACE, shift=True)
    page.click_button("#pause")
    assert set(list_sent_paths(page)) == {"/v1/pause"}


def test_delayed_go_does_not_run_after_a_panic(cluster, page):
    page.driver.execute_script(HOLD_REQUEST_SCRIPT, "/v1/go", True)
    page.click_button("#go")
    page.press_keys(Keys.BACKSPACE, shift=True)
    page.wait_for_text("#feedback", "Panic: frame")
    assert page.driver.execute_async_script(DELIVER_GO_SCRIPT)["status"] == "refused"
    assert export_cues(cluster) == []


def test_panic_leaves_nothing_in_transit_that_undoes_a_later_arm(cluster, page):
    page.driver.execute_script(HOLD_REQUEST_SCRIPT, "/v1/go", True)
    page.click_button("#go")
    # Withholds the next request too: the one that takes the request_id of the GO.
    page.driver.execute_script(HOLD_NEXT_COMMAND_SCRIPT)
    page.press_keys(Keys.BACKSPACE, shift=True)
    page.wait_for_text("#feedback", "Panic: frame")
    assert post_command(cluster, "/v1/chase/arm", {})["status"] == "acknowledged"
    page.driver.execute_async_script(DELIVER_GO_SCRIPT)
    assert cluster.get_status(page.get_text("#active-node"))["chase_armed"]


def test_stop_passes_and_cancels_an_unanswered_go(cluster, page):
    page.driver.execute_script(HOLD_REQUEST_SCRIPT, "/v1/go", True)
    page.click_button("#go")
    page.driver.execute_script(SHIFT_CLICK_SCRIPT, "stop")
    page.wait_for_text("#feedback", "Stop: frame")
    assert page.driver.execute_async_script(DELIVER_GO_SCRIPT)["status"] == "refused"
    assert export_cues(cluster) == []


def test_delayed_copy_of_a_mute_does_not_undo_a_restore(cluster, page):
    page.wait_for_text("#nodes", "sinkPresenting")
    page.driver.execute_script(HOLD_REQUEST_SCRIPT, "/v1/mute", True)
    page.click_button("#mute")
    page.wait_for_text("#feedback", "Mute: done")
    issued_ms = page.driver.execute_script("return attempts[0].issued_ms ?? 0")
    wait_until(lambda: read_node_time_ms() > issued_ms + 100, "a time after the mute")
    assert post_command(cluster, "/v1/restore", {})["status"] == "acknowledged"
    assert page.driver.execute_async_script(DELIVER_GO_SCRIPT).get("reason") == "superseded"
    assert not cluster.get_status("sink")["muted"]


def test_go_does_not_overtake_a_delayed_playhead_move(page):
    page.driver.execute_script(HOLD_REQUEST_SCRIPT, "/v1/playhead/next", True)
    page.click_button("#next")
    page.click_button("#go")
    assert "/v1/go" not in list_sent_paths(page)
    page.driver.execute_async_script(DELIVER_GO_SCRIPT)
    page.wait_for_text("#feedback", "GO 2: frame")


def test_restore_ends_the_retries_of_a_panic(cluster, page):
    cluster.end_nodes(cluster.voters[1:], signal.SIGKILL)
    page.wait_for_text("#nodes", "voter-0No quorum")
    page.driver.execute_script(HOLD_REQUEST_SCRIPT, "/v1/panic", True)
    page.press_keys(Keys.BACKSPACE, shift=True)
    page.driver.execute_async_script(DELIVER_GO_SCRIPT)
    wait_until(lambda: list_sent_paths(page).count("/v1/panic") > 1, "a retry")
    page.click_button("#restore")
    wait_for_page_frames(page, 20)
    paths = list_sent_paths(page)
    assert set(paths[paths.index("/v1/restore") :]) == {"/v1/restore"}


def test_finished_restore_leaves_no_copy_in_transit(cluster, page):
    post_command(cluster, "/v1/mute", {})
    page.wait_for_text("#nodes", "sinkPresenting")
    page.driver.execute_script(HOLD_REQUEST_SCRIPT, "/v1/restore", True)
    page.click_button("#restore")
    page.driver.execute_async_script(DELIVER_GO_SCRIPT)
    page.wait_for_text("#feedback", "Restore: done")
    assert list_sent_paths(page) == ["/v1/restore"]


def test_go_fires_no_cue_if_the_page_shows_an_outdated_playhead(cluster, page):
    freeze_show_status(page)
    assert post_command(cluster, "/v1/go", {})["status"] == "acknowledged"
    page.click_button("#go")
    page.wait_for_text("#feedback", "playhead moved")
    assert [cue["cue_number"] for cue in export_cues(cluster)] == ["1"]


def test_go_behind_the_pages_own_move_fires_only_the_shown_cue(cluster, page):
    freeze_show_status(page)
    post_command(cluster, "/v1/playhead", {"cue_number": 10})
    page.driver.execute_script(HOLD_REQUEST_SCRIPT, "/v1/playhead/next", True)
    page.click_button("#next")
    page.click_button("#go")
    page.driver.execute_async_script(DELIVER_GO_SCRIPT)
    page.wait_for_text("#feedback", "GO refused: playhead moved")
    assert export_cues(cluster) == []


@pytest.mark.parametrize("button", ["#go", "#goto", "#back"])
def test_command_for_a_replaced_show_fires_nothing(cluster, page, button):
    freeze_show_status(page)
    load_lists(cluster, "Other")
    page.click_button(button)
    page.wait_for_text("#feedback", "playhead moved")


def test_back_fires_nothing_if_the_page_shows_an_outdated_playhead(cluster, page):
    freeze_show_status(page)
    post_command(cluster, "/v1/playhead", {"cue_number": 10})
    page.click_button("#back")
    page.wait_for_text("#feedback", "playhead moved")
    assert export_cues(cluster) == []


def test_renamed_list_disables_go_until_a_list_is_selected(cluster, page):
    load_lists(cluster, "Song", ["encore", "renamed"])
    page.wait_for_text("#next-label", "Select a list")
    assert not any(page.find_element(button).is_enabled() for button in ("#go", "#back"))
    page.click_button("#list-tabs > :nth-child(2)")
    press_go(page, 1)
    assert [cue["list"] for cue in export_cues(cluster)] == ["renamed"]


def test_enter_does_not_repeat_a_clicked_button(page):
    page.driver.execute_script(HOLD_REQUEST_SCRIPT, None)
    page.click_button("#next")
    page.press_keys(Keys.ENTER)
    page.click_button("#pause")
    page.wait_for_text("#feedback", "Pause: frame")
    script = "return requests.map(({ body }) => body.request_id)"
    assert len(set(page.driver.execute_script(script))) == 2


def test_refused_panic_asks_for_another_panic(cluster, page):
    cluster.end_nodes(cluster.voters[1:], signal.SIGKILL)
    page.wait_for_text("#nodes", "voter-0No quorum")
    page.press_keys(Keys.BACKSPACE, shift=True)
    page.wait_for_text("#mute-banner", "Press Panic again")
    page.wait_for_text("#alarms", "repeat the panic until it is acknowledged")
    cluster.start_nodes(cluster.voters[1:])
    cluster.wait_for_redundancy()
    assert post_command(cluster, "/v1/panic", {})["status"] == "acknowledged"
    page.wait_for_text("#mute-banner", "Restore outputs")


def test_mute_while_the_sink_is_down_is_shown_and_can_be_withdrawn(cluster, page):
    cluster.end_nodes(["sink"], signal.SIGKILL)
    page.wait_for_text("#nodes", "sinkUnreachable")
    page.click_button("#mute")
    page.click_button("#restore")
    page.wait_until_hidden("#mute-banner")
    cluster.start_nodes(["sink"])
    page.wait_for_text("#cluster-state", "Show safe")


def test_older_result_does_not_replace_that_of_a_panic(page):
    page.driver.execute_script(HOLD_REQUEST_SCRIPT, "/v1/takeover", True)
    page.click_button("#takeover")
    page.press_keys(Keys.BACKSPACE, shift=True)
    page.wait_for_text("#feedback", "Panic: frame")
    page.driver.execute_async_script(DELIVER_GO_SCRIPT)
    assert "Panic: frame" in page.get_text("#feedback")


def test_drained_player_is_not_returned_by_a_drain_of_its_partner(page):
    page.click_button("#drain-a")
    page.wait_for_text("#drain-a", "Undrain")
    assert not page.find_element("#drain-b").is_enabled()


def test_enter_after_a_name_does_not_start_a_performance(page):
    page.click_button("#performance")
    page.press_keys("Matinee", Keys.ENTER)
    assert page.find_element("#performance-dialog").is_displayed()
    page.click_button("#start-performance")
    page.wait_for_text("#performance", "Performance 2 · Matinee")


def test_tile_names_the_clip_and_its_remaining_time(cluster, page):
    play = {"type": "play", "asset": "asset-2", "position_frames": 120}
    actions = [
        action | {"surfaces": "surface-1", "layer": 0} for action in (play, {"type": "pause"})
    ]
    cluster.run_command("cue", "--file", "-", stdin_text=json.dumps({"actions": actions}))
    script = 'return [...document.querySelectorAll(".tile")].map((tile) => tile.title.split("\\n"))'
    wait_until(
        lambda: [lines[1:] for lines in page.driver.execute_script(script)]
        == [[], ["-0:08 paused asset-2"]],
        "the clip in the title of the second tile",
    )


def test_header_reports_a_cue_that_plays_during_a_pause(page):
    page.click_button("#pause")
    page.wait_for_text("#cluster-state", "Paused")
    press_go(page, 1)
    page.wait_for_text("#cluster-state", "Partly paused")


def test_cue_list_follows_a_load_despite_a_stalled_fetch(cluster, page):
    press_go(page, 1)
    page.driver.execute_script(HOLD_REQUEST_SCRIPT, "/v1/show")
    load_lists(cluster, "Reloaded")
    script = "return window.attempts?.[0].socket.url"
    url = wait_until(lambda: page.driver.execute_script(script), "the fetch").replace("ws", "http")
    stalled = [name for name in cluster.voters if url.startswith(cluster.nodes[name]["http_url"])]
    cluster.signal_nodes(stalled, signal.SIGSTOP)
    page.wait_for_text("#cues", "Reloaded")
    assert "".join(page.list_texts("#cues samp")) == ""


def test_selected_list_and_cue_survive_a_reload_and_another_go(cluster, page):
    load_lists(cluster, "Song")
    page.wait_for_text("#cues", "Song")
    page.click_button("#list-tabs > :nth-child(2)")
    page.driver.refresh()
    page.wait_for_text("#cues", "Song")
    assert page.get_text("#list-tabs [aria-pressed=true]") == "encore"
    page.press_keys(Keys.END)
    page.wait_for_text("#goto", "5")
    post_command(cluster, "/v1/go", {"list": "encore"})
    page.wait_for_text("#next-number", "2")
    assert page.get_text("#goto b") == "5"


def test_page_leaves_a_voter_that_cannot_send(cluster, page):
    # A leader that cannot send has no quorum, which the page already takes as a failure.
    voter = cluster.list_voters_leader_first()[1]
    page.driver.get("about:blank")
    page.driver.get(f"{cluster.nodes[voter]['http_url']}/#token={cluster.token}")
    page.wait_for_text("#cluster-state", "Show safe")
    voter = wait_for_active_voter(cluster, page)
    other_hosts = cluster.get_hosts([name for name in cluster.voters if name != voter])
    with network.cut_one_way(cluster.get_hosts([voter]), other_hosts):
        wait_until(lambda: wait_for_active_voter(cluster, page) != voter, "another voter")
        press_go(page, 1)


def test_mute_of_a_panic_counts_from_the_key_press(page):
    page.driver.execute_script(DROP_COMMANDS_SCRIPT)
    page.press_keys(Keys.BACKSPACE, shift=True)
    wait_until(lambda: "/v1/mute" in list_sent_paths(page), "the mute")
    script = "return requests.find(({ path }) => path === arguments[0]).issued_ms"
    panic_ms, mute_ms = (page.driver.execute_script(script, p) for p in ("/v1/panic", "/v1/mute"))
    # The page sends the mute 300 ms after the key press.
    assert mute_ms - panic_ms < 250


def test_page_fails_over_and_marks_stale_data(cluster, page):
    with network.cut_both_ways([OBSERVER_HOST], cluster.get_hosts([*cluster.voters, "sink"])):
        page.wait_for_text("#stale-banner", "No node has answered")
        assert page.get_text("#cluster-state") == "No data"
        assert not page.find_element("#go").is_enabled()
    page.wait_for_text("#cluster-state", "Show safe")
    assert page.get_text("#stale-banner") == ""

    page.driver.execute_script(AGE_MESSAGES_SCRIPT)
    page.wait_for_text("#stale-banner", "No node has answered")
    page.driver.execute_script("JSON.parse = parseJson")
    page.wait_for_text("#cluster-state", "Show safe")

    # A stopped process closes no connection, so only the timeout can detect it.
    voter = wait_for_active_voter(cluster, page)
    cluster.signal_nodes([voter], signal.SIGSTOP)
    page.wait_for_text("#cluster-state", "Not redundant")
    page.wait_for_text("#nodes", f"{voter}Unreachable")
    press_go(page, 1)
    assert page.get_text("#active-node") != voter

    cluster.end_nodes(cluster.voters, signal.SIGKILL)
    page.wait_for_text("#active-node", "sink")
    page.press_keys(Keys.BACKSPACE, shift=True)
    cluster.wait_for_status(lambda status: status["muted"], "the mute of a failed panic")


def test_restarted_rig_resumes_or_starts_a_new_performance(cluster, page):
    def restart_rig():
        stop_cluster(cluster)
        cluster.start_nodes(cluster.nodes)
        cluster.wait_for_redundancy()
        page.wait_for_text("#mute-banner", "The whole rig has restarted")

    press_go(page, 1)
    restart_rig()
    page.click_button("#restore")
    page.wait_for_text("#cluster-state", "Show safe")
    assert page.get_text("#next-number") == "2"

    restart_rig()
    page.click_button("#new-performance")
    page.press_keys("Second night", Keys.ENTER)
    page.wait_for_text("#cluster-state", "Show safe")
    assert page.get_text("#performance") == "Performance 2 · Second night"
    assert page.get_text("#next-number") == "1"

    # A report must not be replaced by one with fewer ticks.
    stop_cluster(cluster)
    report_path = Path(write_reports(cluster)[0]["path"])
    complete_page = report_path.read_text()
    (cluster.get_data_directory("sink") / "frames/rotated").write_text(
        "version = 1\nlast_removed = 00000001.frames\n"
    )
    assert [report["kept"] for report in write_reports(cluster)] == [True, False]
    assert report_path.read_text() == complete_page


def test_wrong_token_is_refused_and_viewer_token_only_watches(cluster, browser):
    browser.driver.get(f"{cluster.nodes['voter-1']['http_url']}/#token=wrong")
    browser.wait_for_text("#token-error", "refused")
    browser.press_keys((cluster.directory / "viewer.token").read_text().strip(), Keys.ENTER)
    browser.wait_for_text("#access", "View only")
    browser.press_keys(Keys.SPACE, Keys.ESCAPE, Keys.ESCAPE)
    browser.press_keys("M", shift=True)
    assert browser.list_texts("footer button, .toolbar button") == []
    assert browser.get_text("#feedback") == ""
    post_command(cluster, "/v1/go", {})
    browser.wait_for_text("#next-number", "2")


def test_markup_and_formulas_stay_text(cluster, page):
    texts = [MARKUP, FORMULA]
    cues = [f"{{ number = {index + 1}, label = '{text}' }}" for index, text in enumerate(texts)]
    lists = f"[{{ name = '{FORMULA}', cues = [{', '.join(cues)}] }}]"
    show_file = f"version = 1\nname = '{MARKUP}'\nlists = {lists}"
    assert cluster.send_http_request("voter-0", "POST", "/v1/show", show_file)[0] == 200
    post_command(cluster, "/v1/performance/start", {"name": MARKUP})
    actions = [{"type": "stop", "surfaces": "all", "layer": 0}]
    for text in texts:
        post_command(cluster, "/v1/go", {"console": text})
        post_command(cluster, "/v1/cues", {"request_id": text, "actions": actions})
    post_command(cluster, "/v1/go", {"request_id": f"refused {MARKUP}"})

    page.wait_for_text("#decisions", "end of list")
    page.wait_for_text("#cues", FORMULA)
    assert page.list_texts("#cues span") == texts
    assert set(texts) <= set(page.list_texts("#decisions span"))
    assert page.list_texts("#decisions span").count("LOAD SHOW") == 2
    assert set(texts) <= set(page.list_texts("#decisions small"))
    assert page.get_text("#show-name") == MARKUP
    assert page.list_texts("#injected") == []

    stop_cluster(cluster)
    reports = write_reports(cluster)
    assert [(report["performance"], report["passed"]) for report in reports] == [
        (1, True),
        (2, True),
    ]
    page.driver.get(Path(reports[1]["path"]).as_uri())
    assert page.get_text("h1 span") == MARKUP
    assert page.list_texts("#transport td:nth-child(3)")[-2:] == texts
    assert page.list_texts("#refusals td:nth-child(4)")[0].strip() == f"refused {MARKUP}"
    assert page.list_texts("#promises .held") == ["✓ Held"] * 4
    assert page.list_texts("[src], [href]") == []

    rows = csv.reader(run_cuelock("export", "frames", cluster.directory).stdout.splitlines())
    first_characters = {field[0] for row in rows for field in row if field}
    assert "".join(first_characters).isalnum()


@pytest.mark.parametrize("open_output, expects_token", [(os.openpty, True), (os.pipe, False)])
def test_up_prints_the_token_only_on_a_terminal(
    session_namespaces, tmp_path, open_output, expects_token
):
    cluster = Cluster(tmp_path / "cluster", surface_count=1, voter_count=1)
    read_descriptor, write_descriptor = open_output()
    with subprocess.Popen([BINARY, "up", cluster.directory], stdout=write_descriptor) as process:
        os.close(write_descriptor)
        with open(read_descriptor) as output:
            text = "".join(takewhile(lambda line: "Ctrl-C" not in line, output))
            process.terminate()
    assert f"Console: {cluster.nodes['voter-0']['http_url']}/" in text
    assert (cluster.token in text) == expects_token


def test_large_rig_and_list_are_operable(browser):
    """With `pytest -s`, it prints the figures in journal/operator-console.md."""
    command = [sys.executable, mock_voter.__file__, "512", "30000"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            browser.driver.get(f"{server.stdout.readline().strip()}/#token=any")
            browser.wait_for_text("#cues", "Cue 1")
            print(measure_responsiveness(browser))
            browser.press_keys(Keys.END)
            browser.wait_for_text("#cues [aria-selected=true]", "Cue 30000")
            assert len(browser.list_texts("#cues > *")) < 30
            assert len(browser.list_texts(".tile")) == 512
            assert browser.get_text("#spares") == "spare-0voter-0"
            assert browser.find_element("#alarms").size["height"] < 120
            browser.press_keys(Keys.SPACE)
            browser.wait_for_text("#cues [aria-current=true]", "Cue 2")
        finally:
            server.kill()


def measure_responsiveness(browser):
    driver = browser.driver
    load_time_ms = driver.execute_script("return performance.now()")
    driver.execute_script(MEASURE_KEYS_SCRIPT)
    driver.execute_cdp_cmd("Performance.enable", {})
    start_time = time.monotonic()
    for _ in range(40):
        browser.press_keys(Keys.PAGE_DOWN)
        time.sleep(0.05)
    metrics = driver.execute_cdp_cmd("Performance.getMetrics", {})["metrics"]
    busy_time = next(metric["value"] for metric in metrics if metric["name"] == "TaskDuration")
    latencies = driver.execute_script("return latencies")
    return (
        f"load_ms={load_time_ms:.0f} key_to_paint_p50_ms={statistics.median(latencies):.0f} "
        f"key_to_paint_max_ms={max(latencies):.0f} "
        f"main_thread_busy={busy_time / (time.monotonic() - start_time):.0%}"
    )


def test_console_shows_both_sinks_and_mutes_through_the_survivor(browser, tmp_path):
    with closing(Cluster(tmp_path / "cluster", 2, voter_count=3, sink_count=2)) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_for_redundancy()
        browser.driver.get(f"{cluster.nodes['voter-0']['http_url']}/#token={cluster.token}")
        browser.wait_for_text("#cluster-state", "Show safe")
        cluster.end_nodes(["sink"], signal.SIGKILL)
        browser.wait_for_text("#nodes", "sinkUnreachable")
        browser.wait_for_text("#nodes", "sink-1Arbiter")
        cluster.end_nodes(cluster.voters, signal.SIGKILL)
        browser.wait_for_text("#active-node", "sink-1")
        browser.click_button("#mute")
        cluster.wait_for_status(lambda status: status["muted"], "the mute", "sink-1")
