"""The dashboard in a real browser, against real clusters."""

import json
import os
import re
import signal

import httpx
import pytest
from msgspec.structs import asdict, replace
from selenium.common.exceptions import JavascriptException
from selenium.webdriver import Keys

from bondchain.results.ladder import Ladder
from bondchain.schemas.long_task import LongTask
from bondchain.schemas.submission import Tuning
from tests.command import workload
from tests.etcd_cluster import etcd_config, eventually
from tests.service.browser import chromium
from tests.service.clusters import bell, one_host, separate_machines, submission
from tests.service.strangers import Stranger

HOSTILE = "<img src=x onerror=alert(1)></a><script>alert(2)</script>\"'&amp;" + "W" * 100
COLOUR_COUNT = """new Set(new Uint32Array(
    e.getContext("2d").getImageData(0, 0, e.width, e.height).data.buffer)).size"""
ADD_TO_STATUS = """const [fields, json] = [arguments[0], Response.prototype.json];
    Response.prototype.json = async function () {
        const answer = await json.call(this);
        return answer.long_tasks ? { ...answer, ...fields } : answer;
    };"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("dashboard")) as cluster:
        yield cluster


@pytest.fixture
def browser():
    with chromium() as browser:
        yield browser
        assert browser.faults() == []


def test_only_the_dashboards_own_files_are_served(cluster):
    with httpx.Client(base_url=cluster.urls[0], trust_env=False) as http:
        assert "default-src 'none'" in http.get("/").headers["Content-Security-Policy"]
        for name in ("__init__.py", "..%2Fapi.py", "%2E%2E", "%00.js", "nothing.js"):
            assert http.get(f"/dashboard/{name}").status_code == 404


def test_a_token_signs_in_until_it_is_revoked_and_never_enters_an_address(cluster, browser):
    user = cluster.user("visitor")
    browser.sign_in(cluster.urls[0], "wrong")
    browser.sees("#refusal", "The token is wrong")
    browser.sign_in(cluster.urls[0], user.token)
    browser.sees("#user", "visitor")
    addresses = [browser.current_url, *browser.requests()]
    assert all(each.startswith(cluster.urls[0]) and user.token not in each for each in addresses)
    browser.refresh()
    browser.sees("#user", "visitor")
    browser.one("#sign-out").click()
    assert browser.each("#page") == [""] and browser.execute_script("return sessionStorage.length") == 0

    browser.sign_in(cluster.urls[0], user.token)
    browser.sees("h1", "Queue")
    cluster.operator.revoke("visitor")
    browser.sees("#refusal", "revoked")
    assert browser.each("#page") == [""]


def test_what_an_open_tab_gives_to_whoever_takes_the_port_opens_nothing(browser, tmp_path):
    with one_host(tmp_path) as cluster:
        user = cluster.user("visitor")
        browser.sign_in(cluster.urls[0], user.token)
        browser.sees("#user", "visitor")
        (kept,) = browser.execute_script("return Object.values(sessionStorage)")
    with Stranger(cluster.config.coordinators[0].api_port) as stranger:
        eventually(lambda: kept.encode() in stranger.heard)
    assert user.token.encode() not in stranger.heard
    with one_host(tmp_path) as cluster:
        answer = httpx.get(
            f"{cluster.urls[0]}/me", headers={"Authorization": f"Bearer {kept}"}, trust_env=False
        )
        assert answer.status_code == 401


def test_a_hostile_name_stays_text_and_only_its_owner_sees_it(cluster, browser, tmp_path):
    owner = cluster.user()
    run = owner.client.submit(bell(tmp_path), replace(submission(), name=HOSTILE))
    owner.client.wait(run)
    browser.sign_in(cluster.urls[0], owner.token)
    for selector, then in (("td a", "td a"), ("h1", "#sign-out")):
        browser.sees(selector, HOSTILE)
        assert browser.each("main img, main script") == []
        assert browser.each("html", "e.scrollWidth <= e.clientWidth") == [True]
        with pytest.raises(JavascriptException, match="TrustedHTML"):
            browser.execute_script("document.body.innerHTML = '<b>'")
        assert all("TrustedHTML" in fault for fault in browser.faults())
        browser.one(then).click()

    browser.sign_in(f"{cluster.urls[0]}/#/runs/{run}", cluster.user().token)
    browser.sees("#page", "belongs to somebody else")
    browser.one("nav a").click()
    browser.sees("#page", "None yet")


def test_a_run_is_followed_through_a_pause_and_a_restart(cluster, browser, tmp_path):
    user, circuit = cluster.user("ada"), workload("lab", tmp_path, 32, 30_000)
    browser.sign_in(cluster.urls[0], user.token)
    run = user.client.submit(circuit, submission(48, tuning=Tuning(checkpoint_every_s=1, run_ahead_layers=8)))
    assert re.match(r"ada100%2 threads · 1 running", browser.sees(".shares li", "2 threads"))
    eventually(lambda: user.client.timeline(run))
    browser.one("td a").click()
    browser.sees(".figures div", "Time left≈")
    browser.sees(".figures div", "on 2 machines")
    for mark in (".cuts[d^='M']", "circle.checkpoint", ".error[d^='M']"):
        browser.one(f".plot {mark}")
    assert browser.each("canvas", COLOUR_COUNT)[0] > 3
    browser.one(".map").send_keys(Keys.ARROW_LEFT)
    browser.sees(".reading", "Bond 48 at sites 15–16")
    assert browser.each(".plot .pause, .plot .restart") == []

    victim = next(each for each in user.client.status(run).processes if each.name == "n1")
    os.kill(victim.pid, signal.SIGSTOP)
    try:
        browser.sees("#notices", "Paused: no answer from n1")
        browser.sees(".title .badge", "paused")
        assert browser.each(":focus", "e.className") == ["plot map"]  # It has outlived the refreshes.
        browser.one("nav a[href='#/machines']").click()
        assert "No answer from n1" in browser.sees(".machines li", "unreachable")
        browser.back()
    finally:
        os.kill(victim.pid, signal.SIGKILL)
    browser.sees("td", "Restarted from gate")
    browser.one(".map .restart")
    assert 0 < browser.each(".map .pause", "parseFloat(e.getAttribute('width'))")[0] < 100
    user.client.cancel(run)
    browser.sees(".title .badge", "cancelled")
    assert sum(each.endswith("/timeline?stale=true&after=0") for each in browser.requests()) == 2  # Visits.


def test_long_tasks_are_listed_with_their_progress_and_their_lenders(cluster, browser, tmp_path):
    """A real one would take minutes, so the page's own requests are given two."""
    user = cluster.user()
    user.client.wait(user.client.submit(bell(tmp_path), submission()))
    browser.sign_in(cluster.urls[0], user.token)
    browser.one("td a")
    tasks = [asdict(LongTask("gate", 17, 9, 65.0, 0.4)), asdict(LongTask("write", 3, 8, 1.5, 0.5))]
    browser.execute_script(ADD_TO_STATUS, {"long_tasks": tasks, "lenders": ["n4", "n7"]})
    browser.one("td a").click()
    assert "40%" in browser.sees("tr", "Gate at site 17")
    assert not any("Write at site" in row for row in browser.each("tr"))
    browser.sees("p", "computed by n4, n7")


def test_events_come_in_pages_that_add_up_to_the_history(cluster, tmp_path):
    user, circuit = cluster.user(), workload("lab", tmp_path, 32, 30_000)
    run = user.client.submit(circuit, submission(48, tuning=Tuning(checkpoint_every_s=0, run_ahead_layers=1)))
    eventually(lambda: len(user.client.history(run).splitlines()) > 22)
    user.client.cancel(run)
    history = [
        (each["time"], each["event"]) for each in map(json.loads, user.client.history(run).splitlines())
    ]
    for start in range(len(history) + 1):
        found, more = [], True
        while more:
            page = user.http.get(f"/runs/{run}/events", params={"after": start + len(found)}).json()
            found, more = found + page["events"], page["more"]
        assert [(each["time"], each["event"]) for each in found] == history[start:]
        assert [each["serial"] for each in found] == list(range(start + 1, len(history) + 1))


def test_a_banner_tells_of_a_follower_of_no_leader_and_of_silence(browser, tmp_path):
    with separate_machines(tmp_path, etcd_config(tmp_path, lease_s=5)) as cluster:
        user = cluster.user()
        user.client.wait(run := user.client.submit(bell(tmp_path), submission()))
        urls = dict(zip(("c0", "c1", "c2"), cluster.urls, strict=True))
        follower, other, leader = sorted(urls, key=cluster.leader().__eq__)
        browser.sign_in(urls[follower], user.token)
        browser.sees("#banner", "is a follower")
        browser.get(f"{urls[follower]}/#/runs/{run}")
        browser.sees("#banner", "is a follower. What you see may be out of date")
        browser.sees(".title .badge", "done")
        assert browser.each("#banner a", "e.href") == [f"{urls[leader]}/#/runs/{run}"]

        browser.one("nav a[href='#/machines']").click()
        for name in (leader, other):
            cluster.signal(name, signal.SIGSTOP)
        browser.sees("#banner", "No coordinator leads")
        cluster.signal(follower, signal.SIGKILL)
        browser.sees("#banner", "does not answer")
        assert len(browser.each(".machines li")) == 3 and browser.each("#pulse") == ["Not live"]

        for name in (leader, other):
            cluster.signal(name, signal.SIGCONT)

        def is_live_at_the_leader():
            """The one that led before the pause may be asked before it learns that the other has won."""
            if not browser.current_url.startswith(url := urls[cluster.leader()]):
                browser.sign_in(url, user.token)
            return sorted(browser.each("#banner, #pulse")) == ["", "Live"]

        eventually(is_live_at_the_leader)


def test_a_finished_run_shows_its_observables(cluster, browser, tmp_path):
    user = cluster.user()
    run = user.client.submit(workload("ising", tmp_path, 12, 6), submission(16))
    values = user.client.wait(run).observables
    browser.sign_in(f"{cluster.urls[0]}/#/runs/{run}", user.token)
    browser.sees(".card .heading", "8 of 12 observables, at one bond cap")
    browser.one("[data-more=observables]").click()
    browser.sees("[aria-label=Observables] tr", f"Z11{values['Z11']:.12f}")


def test_a_run_with_a_tolerance_shows_its_caps_and_bars(cluster, browser, tmp_path):
    user, asked = cluster.user(), replace(submission(64), ladder=Ladder((64,), 1e-3))
    run = user.client.submit(workload("ising", tmp_path, 14, 30), asked)
    result = user.client.wait(run)
    browser.sign_in(f"{cluster.urls[0]}/#/runs/{run}", user.token)
    browser.sees("[aria-label='Rungs'] tr", "no rung to compare with")
    browser.sees("[aria-label='Rungs'] tr", f"{result.rungs[-1].worst[0]} = ")


def test_a_missed_tolerance_is_said_to_be_missed(cluster, browser, tmp_path):
    user, asked = cluster.user(), replace(submission(4), ladder=Ladder((4,), 1e-3))
    run = user.client.submit(workload("lab", tmp_path, 20, 20), asked)
    warnings = user.client.wait(run).warnings
    browser.sign_in(f"{cluster.urls[0]}/#/runs/{run}", user.token)
    browser.sees(".card .heading", "not met")
    browser.sees(".card .notice", next(each for each in warnings if each.startswith("Not converged")))


def test_a_finished_ladder_shows_its_error_bars(cluster, browser, tmp_path):
    user, ladder = cluster.user(), Ladder((16, 32))
    run = user.client.submit(workload("ising", tmp_path, 14, 30), submission(32, ladder=ladder))
    bar = user.client.wait(run).error_bars["Z6"]
    browser.sign_in(f"{cluster.urls[0]}/#/runs/{run}", user.token)
    row = browser.sees("[aria-label=Observables] tr", "Z6")
    assert float(row.partition("± ")[2]) == pytest.approx(bar)
