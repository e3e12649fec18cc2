"""A headless Chromium, and the operations that the tests perform on a page."""

import os
import shutil

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from .waiting import wait_until

CHROMIUM_ARGUMENTS = """--headless --disable-gpu --disable-dev-shm-usage --no-first-run
    --no-proxy-server --disable-background-networking --disable-component-update --disable-sync"""


class Browser:
    def __init__(self):
        options = webdriver.ChromeOptions()
        options.binary_location = shutil.which("chromium")
        options.ignore_local_proxy_environment_variables()
        for argument in CHROMIUM_ARGUMENTS.split():
            options.add_argument(argument)
        if os.geteuid() == 0:
            options.add_argument("--no-sandbox")
        service = Service(shutil.which("chromedriver"))
        self.driver = webdriver.Chrome(service=service, options=options)
        self.set_size(1600, 900)

    def close(self):
        self.driver.quit()

    def set_size(self, width, height):
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def find_element(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def list_texts(self, selector):
        """The text of each visible element that matches `selector`."""
        script = """return [...document.querySelectorAll(arguments[0])]
            .filter((element) => element.checkVisibility()).map((element) => element.textContent)"""
        return self.driver.execute_script(script, selector)

    def get_text(self, selector):
        return "\n".join(self.list_texts(selector))

    def wait_for_text(self, selector, expected):
        try:
            wait_until(lambda: expected in self.get_text(selector), f"{expected!r} in {selector}")
        except TimeoutError as error:
            raise TimeoutError(f"{error}; page: {self.find_element('body').text}") from None

    def wait_until_hidden(self, selector):
        wait_until(lambda: not self.list_texts(selector), f"{selector} to be hidden")

    def wait_until_enabled(self, selector):
        wait_until(lambda: self.list_texts(f"{selector}:enabled"), f"{selector} to be enabled")

    def click_button(self, selector):
        """Clicks once. A status can disable the button between the wait and the click."""
        script = """window.isClicked = false;
            const [button] = arguments;
            button.addEventListener("click", () => (isClicked = true), { once: true });
            const getBounds = () => JSON.stringify(button.getBoundingClientRect());
            const bounds = getBounds();
            let wasDisabled = button.hasAttribute("disabled");
            const observer = new MutationObserver(() => (wasDisabled = true));
            observer.observe(button, { attributeFilter: ["disabled"] });
            window.mayMissClick = () =>
              wasDisabled || (button.isConnected && getBounds() !== bounds);"""

        def try_click():
            self.wait_until_enabled(selector)
            button = self.find_element(selector)
            self.driver.execute_script(script, button)
            button.click()
            if self.driver.execute_script("return window.isClicked !== false"):
                return True
            may_miss_click = self.driver.execute_script("return mayMissClick()")
            assert may_miss_click, f"{selector} lost a click without being disabled or moved"
            return False

        wait_until(try_click, f"a click on {selector}")

    def press_keys(self, *keys, shift=False):
        actions = webdriver.ActionChains(self.driver)
        if shift:
            actions.key_down(Keys.SHIFT)
        actions.send_keys(*keys).key_up(Keys.SHIFT).perform()

    def send_key_repeat(self, key):
        """Sends the event that holding `key` generates."""
        event = {"type": "keyDown", "key": key, "autoRepeat": True}
        self.driver.execute_cdp_cmd("Input.dispatchKeyEvent", event)

    def list_errors(self):
        """Uncaught exceptions and violations of the Content-Security-Policy."""
        entries = self.driver.get_log("browser")
        return [
            entry["message"]
            for entry in entries
            if entry["level"] == "SEVERE" and entry["source"] != "network"
        ]
