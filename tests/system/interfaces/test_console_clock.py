"""The console's estimate of a node's clock."""

from harness.waiting import wait_until
from harness.websocket_client import read_node_time_ms
from interfaces.test_console import HOLD_REQUEST_SCRIPT, browser, cluster

__all__ = ["browser", "cluster"]

POLL_DELAY_MS = 450
DELAY_FIRST_POLL_SCRIPT = f"""{{
const send = WebSocket.prototype.send;
WebSocket.prototype.send = function (text) {{
  if (this.hasPolled || JSON.parse(text).path !== "/v1/status") return send.call(this, text);
  this.hasPolled = true;
  setTimeout(() => send.call(this, text), {POLL_DELAY_MS});
}};
}}"""
MUTE_SCRIPT = """
requests.length = 0;
document.getElementById("mute").click();
return requests.map(({ issued_ms }) => issued_ms);"""


def test_slow_first_poll_does_not_make_later_commands_seem_newer(cluster, browser):
    driver = browser.driver
    driver.execute_cdp_cmd(
        "Page.addScriptToEvaluateOnNewDocument", {"source": DELAY_FIRST_POLL_SCRIPT}
    )
    driver.get(f"{cluster.nodes['voter-0']['http_url']}/#token={cluster.token}")
    browser.wait_for_text("#cluster-state", "Show safe")
    driver.execute_script(HOLD_REQUEST_SCRIPT, None)

    def has_accurate_times():
        times = driver.execute_script(MUTE_SCRIPT)
        return len(times) == 2 and max(times) < read_node_time_ms() + POLL_DELAY_MS / 4

    wait_until(has_accurate_times, "an accurate issued_ms on both routes")
    driver.get("about:blank")
