"""The dashboard's queue follows the cluster, and the dashboard's pages suit a keyboard and a phone."""

import os
import signal

from selenium.webdriver import ActionChains, Keys

from bondchain.report.page import page
from bondchain.results.ladder import Ladder
from tests.command import workload
from tests.etcd_cluster import eventually
from tests.service.clusters import bell, one_host, submission
from tests.service.test_dashboard import browser, cluster
from tests.service.test_run_page import HOLD_REFRESHES

__all__ = ["browser", "cluster"]  # Fixtures.


def finish_one(user, folder):
    user.client.wait(run := user.client.submit(bell(folder), submission()))
    return run


def ended_links(browser):
    return [link.rpartition("/")[2] for link in browser.each("[aria-label=Ended] a", "e.hash")]


def test_the_very_next_refresh_shows_frozen_machines_and_a_paused_run(browser, tmp_path):
    with one_host(tmp_path) as cluster:
        user = cluster.user()
        run = user.client.submit(workload("lab", tmp_path, 32, 30_000), submission(48))
        eventually(lambda: user.client.timeline(run))
        browser.sign_in(cluster.urls[0], user.token)
        browser.sees(".figures div", "Running1")
        browser.execute_script(HOLD_REFRESHES)
        eventually(lambda: browser.execute_script("return Boolean(window.goOn)"))
        nodes = [each for each in user.client.status(run).processes if each.role == "node"]
        try:
            for node in nodes:  # All of them, so that the pause lasts.
                os.kill(node.pid, signal.SIGSTOP)
            eventually(lambda: not any(machine.reachable for machine in user.client.machines()))
            eventually(lambda: user.client.status(run).state == "paused")
            browser.execute_script("window.goOn()")
            browser.sees("td .badge", "paused")
            running, waiting, _, machines = browser.each(".figures .value")
            assert (running, waiting, machines) == ("0", "1", "0")
        finally:
            for node in nodes:
                os.kill(node.pid, signal.SIGCONT)


def test_a_long_run_heads_the_ended_runs_once_it_ends(cluster, browser, tmp_path):
    user = cluster.user()
    long_run = user.client.submit(workload("lab", tmp_path, 30, 40_000), submission(64))
    user.client.change(long_run, suspended=True)
    later = [finish_one(user, tmp_path) for _ in range(17)]
    user.client.cancel(long_run)
    browser.sign_in(cluster.urls[0], user.token)
    assert eventually(lambda: ended_links(browser)) == [long_run, *later[::-1][:14]]


def test_the_focus_stays_on_a_run_whose_row_moves(cluster, browser, tmp_path):
    user = cluster.user()
    first = finish_one(user, tmp_path)
    browser.sign_in(cluster.urls[0], user.token)
    browser.execute_script("arguments[0].focus()", browser.one("td a"))
    second = finish_one(user, tmp_path)
    eventually(lambda: ended_links(browser) == [second, first])
    ActionChains(browser).send_keys(Keys.ENTER).perform()
    eventually(lambda: "#/runs/" in browser.current_url)
    assert browser.current_url.endswith(first)


def test_an_address_that_names_no_run_is_said_to(cluster, browser):
    browser.sign_in(f"{cluster.urls[0]}/#/runs/abc", cluster.user().token)
    browser.sees("#page", "abc is no run's id")
    browser.one("#page a").click()
    browser.sees("h1", "Queue")


def test_error_bars_are_in_sight_on_a_phone_and_notes_have_no_backticks(cluster, browser, tmp_path):
    user = cluster.user()
    run = user.client.submit(workload("lab", tmp_path, 8, 4), submission(64, ladder=Ladder((32, 64))))
    (tmp_path / "report.html").write_text(page(user.client.wait(run), []))
    phone = {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": False}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", phone)
    is_in_sight = "e.getBoundingClientRect().right <= 360 && e.scrollWidth <= e.clientWidth"

    browser.sign_in(f"{cluster.urls[0]}/#/runs/{run}", user.token)
    browser.sees("[aria-label=Observables] td", "±")
    assert all(browser.each("[aria-label=Observables] td", is_in_sight))
    assert "`" not in browser.sees(".notes", "bondchain result --out gives")

    browser.get((tmp_path / "report.html").as_uri())
    browser.sees("td", "±")
    assert all(browser.each("td", is_in_sight))
