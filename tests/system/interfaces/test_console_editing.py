"""Editing, rehearsing and reading a show on the operator console, in Chromium."""

import signal
import subprocess
import sys
from contextlib import closing

import pytest
from selenium.webdriver.common.keys import Keys

from harness import mock_voter
from harness.browser import Browser
from harness.protocols import remove_base_revision
from harness.waiting import wait_until

PLAY = "type = 'play', surfaces = 'all'"
SHOW = f"""
[[lists]]
name = "main"
cues = [
  {{number = 1, label = 'A "quoted" $& label', actions = [{{{PLAY}, asset = 'asset-0'}}]}},
  {{number = 102.5, continuation = "auto-continue", post_wait = 600, actions = [
    {{{PLAY}, asset = 'asset-1', loop = true}}]}},
  {{number = 103}},
]
[[lists]]
name = "songs"
timecode_source = "main"
timecode_rate = 25
cues = [
  {{number = 201, timecode = "01:00:00:00", actions = [{{{PLAY}, asset = 'asset-1'}}]}},
  {{number = 202, timecode = "02:00:00:15", actions = [{{{PLAY}, asset = 'asset-2'}}]}},
  {{number = 203, timecode = "02:10:00:00"}},
]
"""
TILE_BOUNDS_SCRIPT = """return [...document.querySelectorAll(".tile")]
    .map((tile) => JSON.stringify(tile.getBoundingClientRect()))"""
COUNT_CLIPPED_SCRIPT = """return [...document.querySelectorAll(arguments[0])]
    .filter((element) => element.scrollWidth > element.clientWidth).length"""


@pytest.fixture
def browser(cluster_directory):
    with closing(Browser()) as browser:
        browser.set_size(1366, 768)
        yield browser
        browser.driver.get("about:blank")
        assert browser.list_errors() == []


@pytest.fixture
def cluster(browser, start_controlled_cluster):
    return start_controlled_cluster("", SHOW)


@pytest.fixture
def page(cluster, browser):
    browser.driver.get(f"{cluster.nodes['voter-0']['http_url']}/#token={cluster.token}")
    browser.wait_for_text("#cues", "102.5")
    return browser


def export_show(cluster):
    return cluster.run_command("show", "export").stdout


def load_show(cluster, path, text):
    return cluster.send_http_request("voter-0", "POST", path, text)[1]


def wait_for_numbers(page, expected):
    wait_until(lambda: page.list_texts("#cues b") == expected, f"the cues {expected}")


def open_cue(page, button, title):
    page.click_button(button)
    page.wait_for_text("#cue-title", title)


def fill_fields(page, **values):
    for name, value in values.items():
        field = page.find_element(f"#cue-form [name={name}]")
        field.clear()
        field.send_keys(value)


def check_edits_and_undo(cluster, page, tmp_path):
    original = export_show(cluster)
    page.click_button("#edit")
    open_cue(page, "#change-cue", "Cue 1")
    page.find_element("#cue-form [name=disabled]").click()
    page.click_button("#save-cue")
    page.wait_for_text("#cues", "disabled")
    edited = remove_base_revision(export_show(cluster))
    assert edited.replace("disabled = true\n", "") == remove_base_revision(original)

    open_cue(page, "#add-cue", "New cue after 1")
    # These keys are shortcuts outside a text field.
    fill_fields(page, number="1.5", label="Big Moment", actions="{ type = 'stop' }")
    page.click_button("#save-cue")
    page.wait_for_text("#cue-error", "actions[0].surfaces")
    fill_fields(page, actions="{ type = 'stop', surfaces = 'all' }")
    page.click_button("#save-cue")
    page.wait_for_text("#cues [aria-selected=true]", "Big Moment")
    page.click_button("#move-down")
    wait_for_numbers(page, ["1", "102.5", "1.5", "103"])

    show_file = tmp_path / "other.toml"
    show_file.write_text("version = 1\nlists = [{name = 'main', cues = [{number = 7}]}]")
    page.wait_until_enabled("#load-show")
    page.find_element("#show-file").send_keys(str(show_file))
    wait_for_numbers(page, ["7"])
    for _ in range(4):
        page.click_button("#undo")
        page.wait_until_enabled("#load-show")
    wait_until(lambda: export_show(cluster) == original, "the original show")
    wait_until(
        lambda: "103" in (text := page.get_text("#cues")) and "disabled" not in text,
        "the original show on the page",
    )
    page.click_button("#edit")


def check_conflicts(cluster, page):
    def edit_elsewhere(old, new):
        text = export_show(cluster).replace(old, new)
        assert load_show(cluster, "/v1/show/edit", text)["status"] == "acknowledged"

    original = export_show(cluster)
    page.press_keys(Keys.HOME)
    page.wait_for_text("#cues [aria-selected=true]", "quoted")
    page.click_button("#edit")
    open_cue(page, "#change-cue", "Cue 1")
    edit_elsewhere('number = "103"', 'number = "104"')
    fill_fields(page, label="Mine")
    page.click_button("#save-cue")
    page.wait_for_text("#cues", "Mine")
    wait_for_numbers(page, ["1", "102.5", "104"])

    open_cue(page, "#change-cue", "Cue 1")
    edit_elsewhere("Mine", "Theirs")
    fill_fields(page, label="Mine again")
    page.click_button("#save-cue")
    page.wait_for_text("#cue-error", "another editor has changed cue 1")
    page.click_button("#close-cue")
    page.click_button("#undo")
    page.wait_for_text("#feedback", "Undo: Conflict")
    assert load_show(cluster, "/v1/show/edit", original)["reason"] == "show_changed"
    assert 'label = "Theirs"' in export_show(cluster)


def test_cues_are_edited_with_undo_and_a_second_editor_loses_nothing(cluster, page, tmp_path):
    check_edits_and_undo(cluster, page, tmp_path)
    check_conflicts(cluster, page)
    assert not cluster.get_status()["muted"]
    assert cluster.finish_show() == []


def check_internal_clock(cluster, page):
    page.click_button("#list-tabs > :nth-child(2)")
    page.click_button("#rehearse")
    position = page.find_element("#clock-position")
    position.clear()
    position.send_keys("02:00:00:00", Keys.ENTER)
    page.wait_for_text("#timecode-state", "Internal 25 rolling")
    page.wait_for_text("#surface-layers", "asset-2")
    page.wait_for_text("#cues > :nth-child(3)", "in 9:")
    cluster.run_command("performance", "start")
    page.wait_for_text("#timecode-state", "Internal 25 stopped")
    page.click_button("#list-tabs > :first-child")
    page.wait_for_text("#cues", "102.5")


def test_page_shows_a_rehearsal_waits_a_panic_past_a_dialog_and_a_dark_stage(cluster, page):
    check_internal_clock(cluster, page)
    tile_bounds = page.driver.execute_script(TILE_BOUNDS_SCRIPT)
    assert page.driver.execute_script(COUNT_CLIPPED_SCRIPT, "#cues b") == 0
    cluster.run_command("go", "102.5")
    page.wait_for_text("#cues > :nth-child(2)", "loop")
    assert page.find_element("#cues [role=option] > span").size["width"] > 150
    assert page.find_element("#surface-layers").size["width"] > 700
    page.wait_for_text("#cues > :nth-child(3)", "in 9:")

    page.click_button("#performance")
    page.click_button("#mute")
    page.wait_for_text("#decisions", "MUTE")
    page.wait_for_text("#alarms", "press Restore outputs")
    assert "cuelock" not in page.get_text("#alarms")
    page.click_button("#restore")
    page.wait_for_text("#decisions", "RESTORE")
    assert page.find_element("#performance-dialog").is_displayed()
    page.press_keys(Keys.ESCAPE, Keys.ESCAPE)
    page.wait_for_text("#cluster-state", "Panic")
    page.wait_for_text("#stage-banner", "Everything is stopped")
    page.wait_for_text("#cues > :nth-child(3)", "cancelled")
    assert page.driver.execute_script(TILE_BOUNDS_SCRIPT) == tile_bounds

    cluster.run_command("cue", "play", "asset-3", "--surfaces", "surface-1")
    page.wait_for_text("#decisions", "PLAY surface-1")
    page.wait_until_hidden("#stage-banner")
    cluster.end_nodes(["sink"], signal.SIGKILL)
    page.wait_for_text("#stage-banner", "Stage is dark")
    page.wait_for_text("#stage-banner", f"start sink ({cluster.nodes['sink']['host']})")


def test_128_surfaces_are_named_and_searchable_on_small_screens(browser):
    command = [sys.executable, mock_voter.__file__, "128", "3"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            url = f"{server.stdout.readline().strip()}/#token=any"
            for size in [(1366, 768), (1024, 768), (768, 1024)]:
                browser.driver.get("about:blank")
                browser.set_size(*size)
                browser.driver.get(url)
                browser.wait_for_text("#tiles b", "surface-127")
                selector = ".tile[data-state=ok] b"
                assert browser.driver.execute_script(COUNT_CLIPPED_SCRIPT, selector) == 0, size
            tile_bounds = browser.driver.execute_script(TILE_BOUNDS_SCRIPT)
            browser.find_element("#surface-search").send_keys("-11")
            browser.wait_for_text("#surface-name", "surface-11")
            assert len(browser.list_texts(".tile[data-matches=true]")) == 11
            assert browser.driver.execute_script(TILE_BOUNDS_SCRIPT) == tile_bounds
        finally:
            server.kill()
