"""Drives the web console in headless Chromium."""

import os
import shutil
from typing import Any

from cluster_processes import wait_until
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

CHROMIUM_FLAGS = (
    "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking "
    "--disable-component-update --disable-sync --disable-dev-shm-usage --window-size=1400,1000"
)


def find_program(name: str) -> str:
    path = shutil.which(name)
    assert path, f"{name} is not on PATH; run scripts/install_packages.sh test"
    return path


class Browser:
    def __init__(self) -> None:
        options: Any = webdriver.ChromeOptions()
        options.binary_location = find_program("chromium")
        # Chromium does not start as root with its sandbox.
        for flag in CHROMIUM_FLAGS.split() + (["--no-sandbox"] if os.geteuid() == 0 else []):
            options.add_argument(flag)
        options.accept_insecure_certs = True  # Each test cluster has its own authority.
        options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
        service = Service(find_program("chromedriver"))
        self.driver: Any = webdriver.Chrome(options=options, service=service)

    def read_texts(self, selector: str) -> list[str]:
        """Reads all matches in one step, because the page replaces its elements."""
        script = "return Array.from(document.querySelectorAll(arguments[0]), (e) => e.innerText)"
        return list(self.driver.execute_script(script, selector))

    def wait_for_text(self, selector: str, expected: str) -> None:
        wait_until(
            lambda: any(expected in text for text in self.read_texts(selector)),
            f"{selector} contains {expected!r}",
        )

    def click_element(self, selector: str) -> None:
        self.driver.find_element("css selector", selector).click()

    def enter_text(self, selector: str, text: str) -> None:
        element = self.driver.find_element("css selector", selector)
        element.clear()
        element.send_keys(text)

    def read_page_errors(self) -> list[str]:
        """Returns the exceptions and the violations of the Content-Security-Policy."""
        entries = self.driver.get_log("browser")
        errors = (entry for entry in entries if entry["level"] == "SEVERE")
        return [error["message"] for error in errors if error["source"] != "network"]
