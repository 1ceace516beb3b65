"""The web console of a running cluster, in headless Chromium."""

import json
import os
import shutil
import signal
from pathlib import Path

import pytest
from api_client import open_connection, send_request
from browser import Browser
from cluster_processes import copy_as_disk_image, restore_disk_image, run_command, wait_until
from graph_model import LINK_FIELDS
from selenium.webdriver import ActionChains
from selenium.webdriver.common.keys import Keys


@pytest.fixture(scope="module")
def shared_browser():
    browser = Browser()
    yield browser
    browser.driver.quit()


@pytest.fixture
def browser(shared_browser):
    yield shared_browser
    shared_browser.driver.get("about:blank")
    assert shared_browser.read_page_errors() == []


def put_links(cluster, *rows):
    cluster.client.write_updates([{"op": "put", **dict(zip(LINK_FIELDS, row))} for row in rows])


def open_console(browser, cluster):
    browser.driver.get(cluster.endpoints[0])
    browser.wait_for_text("#health", "healthy")
    browser.wait_for_text("#change-summary", "0 entered, 0 left, 0 repriced")


def test_page_shows_totals_answers_changes_and_failures(start_cluster, browser):
    cluster = start_cluster(3)
    open_console(browser, cluster)
    large_id = str(2**64 - 1)
    put_links(cluster, (1, 10, 20, "0.25"), (large_id, 20, 30, "9007199254740993"))
    put_links(cluster, (3, 10, 30, "1e17"))
    browser.wait_for_text("#total-cost .value", "9,007,199,254,740,993.25")
    browser.wait_for_text("#change-rows", f"entered\t{large_id}\t20\t30")

    browser.enter_text("#link-id", "3")
    browser.enter_text("#site-a", "10")
    browser.enter_text("#site-b", "30")
    for button, expected in [
        ("in-tree", "Link 3 is not in the tree. Version 3"),
        ("tolerance", f"of 9,007,199,254,740,993 or below, it replaces link {large_id}"),
        ("path-max", "The most expensive link on the path costs 9,007,199,254,740,993."),
        ("path", "The path has 2 links"),
    ]:
        browser.click_element(f"button[value={button}]")
        browser.wait_for_text("#answer", expected)

    browser.click_element("#pause")
    put_links(cluster, (1, 10, 20, "0.5"))
    browser.wait_for_text("#change-summary", "2 entered, 0 left, 1 repriced")
    assert len(browser.read_texts("#change-rows tr")) == 2
    browser.click_element("#pause")
    browser.wait_for_text("#change-rows tr:first-child", "4\trepriced\t1\t10\t20\t0.25 → 0.5")
    browser.click_element("#change-rows tr")
    browser.wait_for_text("#answer", "Link 1 is in the tree")

    cluster.kill_node(2)
    browser.wait_for_text("#node-rows tr:first-child", "2\tunreachable")
    browser.wait_for_text("#health", "degraded")
    browser.wait_for_text("#problems li", "unreachable: node 2")
    cluster.restart_node(2)
    browser.wait_for_text("#health", "healthy")
    assert browser.read_texts("#problems li") == []
    cluster.kill_node(0)
    browser.wait_for_text("#status-error", "the node does not respond")
    browser.wait_for_text("#change-error", "Retrying")
    assert browser.read_texts("#node-summary") == ["3 unknown"]
    assert browser.read_texts("#node-rows .good, #node-rows .accent") == []
    put_links(cluster, (4, 30, 40, 7))
    cluster.restart_node(0)
    browser.wait_for_text("#change-rows tr:first-child", "5\tentered\t4\t30\t40\t7")
    browser.wait_for_text("#health", "healthy")


def test_absent_link_or_site_is_reported_as_absent(start_cluster, browser):
    cluster = start_cluster(1)
    put_links(cluster, (1, 10, 20, 1), (2, 10, 20, 2), (3, 30, 40, 1), (4, 50, 60, 1))
    cluster.client.write_updates([{"op": "delete", "link_id": 4}])
    open_console(browser, cluster)
    for button in ("in-tree", "tolerance"):
        for link_id, expected in [
            ("999", "Link 999 does not exist."),
            ("4", "Link 4 does not exist."),
            ("2", "Link 2 is not in the tree."),
            ("abc", 'Link id "abc" is invalid: expected an unsigned integer'),
            ("", 'Link id "" is invalid'),
        ]:
            browser.enter_text("#link-id", link_id)
            browser.click_element(f"button[value={button}]")
            browser.wait_for_text("#answer", expected)
    for button in ("path-max", "path"):
        for site_a, site_b, expected in [
            ("10", "99", "Site 99 does not exist"),
            ("50", "10", "Site 50 does not exist"),
            ("97", "98", "another site. Site 98 does not exist"),
            ("99", "99", "Site 99 does not exist"),
            ("10", "30", "The sites are not connected."),
            ("10", "10", "Both are the same site."),
            ("10", "", "Enter two sites"),
            ("10", "2o", '"2o" is neither a name of a site nor an id. An id is an integer'),
            ("-20", "10", '"-20" is neither a name of a site nor an id'),
        ]:
            browser.enter_text("#site-a", site_a)
            browser.enter_text("#site-b", site_b)
            browser.click_element(f"button[value={button}]")
            browser.wait_for_text("#answer", expected)
            assert "Site 10" not in browser.read_texts("#answer")[0]


def test_link_of_an_unavailable_slot_has_unknown_existence(start_cluster, browser):
    cluster = start_cluster(2, "--roles", "log+forest,shard")
    open_console(browser, cluster)
    cluster.kill_node(1)
    browser.enter_text("#link-id", "7\n")
    browser.wait_for_text("#answer", "The tree has no link 7. Whether that link exists is unknown")


def test_changes_are_listed_or_marked_as_omitted(start_cluster, browser):
    cluster = start_cluster(1)
    open_console(browser, cluster)
    path = cluster.directory / "graph.csv"
    path.write_text("link_id,site_a,site_b,cost\n100,100,101,1\n101,101,102,1\n")
    cluster.run_json_command("import", path, "--bulk", "--batch-rows", 1)
    browser.wait_for_text("#change-rows tr", "from version 0 to 2 are omitted")
    browser.wait_for_text("#change-summary", "The number of changes up to version 2 is unknown")

    for cost in (2, 1):
        put_links(cluster, *((index, index, index + 1, cost) for index in range(18)))
    browser.wait_for_text("#change-summary", "18 entered, 0 left, 18 repriced, without the omitted")
    expected = [f"38\trepriced\t{index}\t{index}\t{index + 1}\t2 → 1" for index in range(18)]
    assert browser.read_texts("#change-rows tr") == expected


def test_swaps_are_distinguished_from_reprices(start_cluster, browser):
    cluster = start_cluster(1)
    put_links(cluster, (1, 10, 20, 1), (2, 10, 20, 2), (3, 20, 30, 3), (4, 30, 40, 4))
    open_console(browser, cluster)
    put_links(cluster, (1, 10, 20, 5), (3, 20, 30, 6), (4, 20, 40, 4))
    browser.wait_for_text("#change-summary", "2 entered, 2 left, 1 repriced")
    assert browser.read_texts("#change-rows tr") == [
        "7\tleft\t1\t10\t20\t1",
        "7\tentered\t2\t10\t20\t2",
        "7\trepriced\t3\t20\t30\t3 → 6",
        "7\tmoved\t4\t20\t40\t4",
    ]
    browser.wait_for_text("#change-rate .caption", "entered or left; 0 repriced")


def test_eight_windows_share_the_connections_to_one_node(start_cluster, browser):
    cluster = start_cluster(1)
    open_console(browser, cluster)
    first_window = browser.driver.current_window_handle
    for _ in range(7):
        browser.driver.switch_to.new_window("window")
        open_console(browser, cluster)
    put_links(cluster, (1, 10, 20, 5))
    for window in set(browser.driver.window_handles) - {first_window}:
        browser.driver.switch_to.window(window)
        browser.wait_for_text("#change-rows", "entered\t1\t10\t20\t5")
        browser.driver.close()
    browser.driver.switch_to.window(first_window)


def test_hidden_tab_misses_no_change(start_cluster, browser):
    cluster = start_cluster(1)
    open_console(browser, cluster)
    browser.driver.execute_script("Object.defineProperty(document, 'hidden', { value: true })")
    for link_id in (1, 2, 3):
        put_links(cluster, (link_id, 0, link_id, 1))
        browser.wait_for_text("#cluster-summary", f"Version {link_id}")
    browser.wait_for_text("#change-summary", "3 entered")


@pytest.mark.parametrize("window_width", [800, 1280])
def test_long_ids_and_names_are_not_truncated(start_cluster, browser, window_width):
    cluster = start_cluster(1)
    browser.driver.set_window_size(window_width, 1000)
    open_console(browser, cluster)
    row = (
        str(2**64 - 1),
        "Frankfurt am Main Rechenzentrum Ost 2",
        "x" * 100,
        "1234567890.1234567",
    )
    update = {"op": "put", **dict(zip(LINK_FIELDS, row))}
    cluster.client.fetch_json("/v1/updates?names=true", {"updates": [update]})
    browser.wait_for_text("#change-rows", row[1])
    browser.click_element("#change-rows tr")
    browser.wait_for_text("#answer", row[1])
    script = """return Array.from(document.querySelectorAll("td, section, #answer, #link-id"))
        .filter((element) => element.scrollWidth > element.clientWidth)
        .map((element) => element.outerHTML)"""
    assert browser.driver.execute_script(script) == []


def test_changes_stay_within_their_section_on_a_phone(start_cluster, browser):
    cluster = start_cluster(1)
    browser.driver.set_window_size(390, 1000)
    open_console(browser, cluster)
    put_links(cluster, (123456789, 10**12, 10**12 + 1, "1234567.25"))
    browser.wait_for_text("#change-rows", "123456789")
    script = """return Array.from(document.querySelectorAll("html, section"))
        .filter((element) => element.scrollWidth > element.clientWidth).length"""
    overflow_count = browser.driver.execute_script(script)
    browser.driver.set_window_size(1280, 1000)
    assert overflow_count == 0


def test_costs_and_the_answer_of_a_tapped_row_are_visible_on_a_phone(start_cluster, browser):
    cluster = start_cluster(1)
    metrics = {"width": 390, "height": 760, "deviceScaleFactor": 1, "mobile": True}
    browser.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
    try:
        open_console(browser, cluster)
        for cost in ("1234567.25", "1234567890.1234567"):
            rows = ((2**63 + index, 10**12 + index, 1, cost) for index in range(18))
            put_links(cluster, *rows)
        browser.wait_for_text("#change-summary", "18 repriced")
        script = """return Array.from(document.querySelectorAll("html, .scrollable, td"))
            .filter((element) => element.scrollWidth > element.clientWidth).length"""
        assert browser.driver.execute_script(script) == 0
        browser.click_element("#change-rows tr:last-child")
        browser.wait_for_text("#answer", "is in the tree")
        script = """const box = document.getElementById("answer").getBoundingClientRect();
            return box.top > -1 && box.bottom < innerHeight + 1"""
        assert browser.driver.execute_script(script)
    finally:
        browser.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


def test_selecting_text_in_a_row_runs_no_query(start_cluster, browser):
    cluster = start_cluster(1)
    open_console(browser, cluster)
    put_links(cluster, (123456789, 10, 20, 1))
    browser.wait_for_text("#change-rows", "123456789")
    cell = browser.driver.find_element("css selector", "#change-rows td:nth-child(3)")
    text_offset = 20 - cell.size["width"] // 2
    for add_gesture in (
        lambda actions: actions.click_and_hold().move_by_offset(40, 0).release(),
        lambda actions: actions.double_click(),
    ):
        browser.driver.execute_script("getSelection().empty()")
        add_gesture(
            ActionChains(browser.driver).move_to_element_with_offset(cell, text_offset, 0)
        ).perform()
        # The page's shorter timer fires first.
        script = """return new Promise((resolve) => setTimeout(resolve, 500)).then(() =>
            [getSelection().toString(), document.getElementById("link-id").value])"""
        selection, queried_id = browser.driver.execute_script(script)
        assert "56" in selection and queried_id == ""


def test_peak_does_not_flatten_a_rate_chart(start_cluster, browser):
    open_console(browser, start_cluster(1))
    script = """const [values] = arguments;
        return import("/console/chart.js").then(({ Chart }) => {
          const card = document.body.appendChild(document.createElement("section"));
          card.id = "test-chart";
          const chart = new Chart(card.id);
          for (const value of values) chart.addSample(value, "");
          card.remove();
          return [100 - chart.samples.at(-1).y, card.textContent];
        })"""
    height_percent, text = browser.driver.execute_script(script, [0, 3_000_000, 0, 2000, 2000])
    assert height_percent > 40 and "logarithmic" in text
    height_percent, text = browser.driver.execute_script(script, [0, 3000, 2000])
    assert height_percent == 50 and "logarithmic" not in text


def test_site_names_are_accepted_and_stay_text(start_cluster, browser):
    cluster = start_cluster(1)
    open_console(browser, cluster)
    names = ["Köln & Bonn #1+2", "<img src=x onerror='alert(1)'>"]
    update = {"op": "put", **dict(zip(LINK_FIELDS, (1, *names, 5)))}
    cluster.client.fetch_json("/v1/updates?names=true", {"updates": [update]})
    browser.wait_for_text("#change-rows", "\t".join(names))
    browser.click_element("#change-rows tr")
    browser.wait_for_text("#answer", "Link 1 is in the tree")
    for button in ("tolerance", "path-max", "path"):
        browser.click_element(f"button[value={button}]")
        browser.wait_for_text("#answer", "\t".join(names))
    browser.enter_text("#site-a", "<b>unknown</b>\n")
    browser.wait_for_text("#answer .error", 'No site has the name "<b>unknown</b>"')
    assert browser.read_texts("main img, main b") == []


def test_large_epoch_is_counted_but_not_transferred(start_cluster, browser):
    cluster = start_cluster(1)
    open_console(browser, cluster)
    for cost in (2, 1):
        put_links(cluster, *((index, index, index + 1, cost) for index in range(40_000)))
    browser.wait_for_text("#change-summary", "40,000 entered, 0 left, 40,000 repriced")
    assert len(browser.read_texts("#change-rows tr")) == 18
    assert "40,000 changes; only the lowest" in browser.read_texts("#change-rows tr")[0]

    connection = open_connection(cluster.endpoints[0])
    connection.request("GET", "/v1/watch?from_version=40000&max_links=5")
    change = json.loads(connection.getresponse().readline())
    connection.close()
    for name in ("removed", "added"):
        assert change[f"{name}_count"] == 40_000
        assert sorted(link["link_id"] for link in change[name]) == ["0", "1"]


def test_unhealthy_nodes_are_listed_first_among_1000(start_cluster, browser):
    cluster = start_cluster(1)
    open_console(browser, cluster)
    states = {617: "recovering", 950: "unreachable"}
    status = cluster.client.fetch_json("/v1/status")
    status["services"] = [
        {"node": node, "role": "shard", "state": states.get(node, "serving")}
        for node in range(1000)
    ]
    browser.driver.execute_script(
        """const nodeFetch = fetch;
        fetch = async (url, options) =>
          url.startsWith("v1/status") ? Response.json(arguments[0]) : nodeFetch(url, options);""",
        status,
    )
    browser.wait_for_text("#node-summary", "998 healthy · 1 recovering · 1 unreachable")
    assert len(browser.read_texts("#node-grid span")) == 1000
    assert browser.read_texts("#node-rows td:first-child") == ["950", "617", *"0123456"]
    browser.enter_text("#node-filter", "61")
    assert browser.read_texts("#node-rows td:first-child") == ["61"]


def test_answers_of_a_replaced_cluster_are_cleared(start_cluster, browser):
    cluster = start_cluster(1)
    open_console(browser, cluster)
    put_links(cluster, (1, 10, 20, 1))
    browser.wait_for_text("#change-rows", "entered\t1\t10\t20\t1")
    browser.enter_text("#link-id", "1\n")
    browser.wait_for_text("#answer", "Link 1 is in the tree")
    cluster.stop()
    shutil.rmtree(cluster.directory)
    cluster.start()
    update = {"op": "put", **dict(zip(LINK_FIELDS, (2, 10, 20, 77)))}
    cluster.client.fetch_json("/v1/updates", {"updates": [update]})
    browser.wait_for_text("#total-cost .value", "77")
    assert browser.read_texts("#answer") == [""]
    assert "entered\t1\t10\t20\t1" not in browser.read_texts("#change-rows")[0]


def test_answers_and_rates_are_cleared_after_a_forced_recovery(start_cluster, browser, tmp_path):
    cluster = start_cluster(1)
    open_console(browser, cluster)
    put_links(cluster, (1, 10, 20, 1))
    cluster.kill_node(0)
    shutil.copytree(cluster.nodes[0]["data_dir"], tmp_path / "copy")
    cluster.restart_node(0)
    put_links(cluster, (2, 20, 30, 70))
    browser.wait_for_text("#change-rows", "entered\t2\t20\t30\t70")
    browser.wait_for_text("#total-cost", "3 sites")
    browser.enter_text("#link-id", "2\n")
    browser.wait_for_text("#answer", "Link 2 is in the tree")
    cluster.kill_node(0)
    shutil.rmtree(cluster.nodes[0]["data_dir"])
    shutil.copytree(tmp_path / "copy", cluster.nodes[0]["data_dir"])
    cluster.recover_nodes([0])
    browser.wait_for_text("#total-cost", "2 sites")
    assert browser.read_texts("#answer") == [""]
    assert "entered\t2" not in browser.read_texts("#change-rows")[0]
    browser.wait_for_text("#update-rate .value", "0")
    assert float(browser.read_texts("#update-rate .maximum")[0].replace(",", "")) < 10


def test_answers_are_cleared_after_the_version_falls(start_cluster, browser, tmp_path):
    cluster = start_cluster(1)
    data_directory = Path(cluster.nodes[0]["data_dir"])
    open_console(browser, cluster)
    put_links(cluster, (1, 10, 20, 1))
    cluster.kill_node(0)
    image = copy_as_disk_image(data_directory, tmp_path / "image")
    cluster.restart_node(0)
    put_links(cluster, (2, 20, 30, 70))
    browser.wait_for_text("#total-cost", "3 sites")
    browser.enter_text("#link-id", "2\n")
    browser.wait_for_text("#answer", "Link 2 is in the tree")
    cluster.kill_node(0)
    restore_disk_image(image, data_directory)
    cluster.restart_node(0)
    browser.wait_for_text("#total-cost", "2 sites")
    assert browser.read_texts("#answer") == [""]
    assert "entered\t2" not in browser.read_texts("#change-rows")[0]


def test_first_import_has_an_update_rate(start_cluster, browser):
    cluster = start_cluster(1)
    open_console(browser, cluster)
    browser.wait_for_text("#update-rate .value", "0")
    put_links(cluster, *((index, index, index + 1, 1) for index in range(5000)))
    browser.wait_for_text("#cluster-summary", "Version 5,000")
    assert float(browser.read_texts("#update-rate .maximum")[0].replace(",", "")) >= 10


@pytest.mark.parametrize("flags", [[], ["--base-version", 5000]], ids=["clock", "small"])
def test_restore_is_not_shown_as_an_update_rate(start_cluster, browser, tmp_path, flags):
    source, cluster = start_cluster(1), start_cluster(1)
    put_links(source, (1, 10, 20, 1))
    source.run_json_command("backup", tmp_path / "backup")
    open_console(browser, cluster)
    browser.wait_for_text("#update-rate .value", "0")
    version = cluster.run_json_command("restore", tmp_path / "backup", *flags)["version"]
    browser.wait_for_text("#cluster-summary", f"Version {version:,}")
    assert float(browser.read_texts("#update-rate .maximum")[0].replace(",", "")) < 10


def test_values_of_a_paused_node_are_marked_before_the_request_fails(start_cluster, browser):
    cluster = start_cluster(1)
    open_console(browser, cluster)
    with cluster.pause_node(0):
        wait_until(lambda: browser.read_texts("#health") != ["healthy"], "the health has changed")
        assert browser.read_texts("#health, #node-summary") == ["unknown", "1 unknown"]
        browser.wait_for_text("#total-cost.stale", "Total cost")
    browser.wait_for_text("#health", "healthy")


def test_name_that_ends_with_a_no_break_space_is_another_site(start_cluster, browser):
    cluster = start_cluster(1)
    rows = [(1, "Bonn", "Köln", 5), (2, "Bonn\N{NO-BREAK SPACE}", "Köln", 7)]
    updates = [{"op": "put", **dict(zip(LINK_FIELDS, row))} for row in rows]
    cluster.client.fetch_json("/v1/updates?names=true&literal_names=true", {"updates": updates})
    open_console(browser, cluster)
    browser.enter_text("#site-a", rows[1][1])
    browser.enter_text("#site-b", " Köln \n")
    browser.wait_for_text("#answer", "The most expensive link")
    assert "costs 7." in browser.read_texts("#answer")[0]


def test_scrolling_by_touch_runs_no_query(start_cluster, browser):
    cluster = start_cluster(1)
    open_console(browser, cluster)
    put_links(cluster, (1, 10, 20, 1))
    browser.wait_for_text("#change-rows", "entered")
    script = """for (const type of arguments[0]) {
          const event = new PointerEvent(type, { bubbles: true, pointerType: "touch" });
          document.querySelector("#change-rows tr").dispatchEvent(event);
        }
        return document.getElementById("link-id").value"""
    assert browser.driver.execute_script(script, ["pointerdown", "pointercancel"]) == ""
    assert browser.driver.execute_script(script, ["pointerdown", "pointerup"]) == "1"


def open_console_with_tokens(start_cluster, browser, authority):
    assert run_command("security", "init", "--dir", authority).returncode == 0
    cluster = start_cluster(1, "--security-dir", str(authority / "hosts/localhost"))
    browser.driver.get(cluster.endpoints[0])
    browser.wait_for_text("dialog[open]", "needs a token")
    return cluster


def test_cancelled_or_revoked_token_is_not_kept_and_values_become_stale(
    start_cluster, browser, tmp_path
):
    authority = tmp_path / "authority"
    cluster = open_console_with_tokens(start_cluster, browser, authority)
    token = (authority / "read.token").read_text().strip()
    browser.enter_text("#token", token + Keys.ESCAPE)
    token_input = browser.driver.find_element("id", "token")
    wait_until(lambda: token_input.get_property("value") == "", "the dialog has closed")
    assert browser.driver.execute_script("return sessionStorage.length") == 0
    browser.wait_for_text("dialog[open]", "needs a token")
    browser.enter_text("#token", token + "\n")
    browser.wait_for_text("#health", "healthy")

    (authority / "read.token").unlink()
    assert run_command("security", "init", "--dir", authority).returncode == 0
    os.kill(cluster.nodes[0]["pid"], signal.SIGHUP)
    browser.wait_for_text("dialog[open]", "refused this token")
    browser.wait_for_text("#health", "unknown")
    browser.wait_for_text("#total-cost.stale", "Total cost")
    assert browser.driver.execute_script("return sessionStorage.length") == 0


def test_token_above_the_header_limit_is_refused(start_cluster, browser, tmp_path):
    open_console_with_tokens(start_cluster, browser, tmp_path / "authority")
    browser.click_element("#token")
    browser.driver.execute_script("document.execCommand('insertText', false, 'x'.repeat(20000))")
    browser.click_element("dialog button")
    browser.wait_for_text("dialog[open]", "refused this token")


def test_page_asks_for_a_token(start_cluster, browser, tmp_path):
    authority = tmp_path / "authority"
    cluster = open_console_with_tokens(start_cluster, browser, authority)
    browser.enter_text("#token", "wrong\n")
    browser.wait_for_text("dialog[open]", "refused this token")
    assert browser.driver.find_element("id", "token").get_property("value") == ""
    browser.enter_text("#token", (authority / "read.token").read_text().strip() + "\n")
    browser.wait_for_text("#health", "healthy")
    open_console(browser, cluster)
    assert browser.read_texts("dialog[open]") == []


def test_only_the_compiled_files_are_served(start_cluster):
    endpoint = start_cluster(1).endpoints[0]
    policy = send_request(endpoint, "/").headers["Content-Security-Policy"]
    assert "default-src 'none'" in policy and "unsafe" not in policy
    for path in ("/console/", "/console/main", "/console/..%2Fassets.cc"):
        assert send_request(endpoint, path).status == 404
