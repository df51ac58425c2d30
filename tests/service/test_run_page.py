"""A run's page shows what `result` and `status` show, and says what it leaves out or does not know."""

from itertools import dropwhile, pairwise

import httpx
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from selenium.webdriver import Keys

import bondchain
from bondchain.results.ladder import Ladder
from bondchain.results.tables import describe
from bondchain.schemas.submission import Tuning
from tests.command import workload
from tests.etcd_cluster import etcd_config, eventually
from tests.service.clusters import bell, one_host, separate_machines, submission
from tests.service.test_dashboard import ADD_TO_STATUS, browser, cluster

__all__ = ["browser", "cluster"]  # Fixtures.

HOLD_REFRESHES = """const real = setTimeout;
    window.setTimeout = (call, _, ...rest) => {
        window.goOn = () => { window.setTimeout = real; call(...rest); };
    };"""
REFUSE_VALUES = """const real = fetch;
    window.fetch = async (path, options) => path.endsWith("/observables")
        ? Response.json({ detail: "no machine can be reached" }, { status: 503 }) : real(path, options);"""


def bricks(qubits, layers, angle):
    """On a chain that has these qubits, in this order."""
    circuit, pairs = QuantumCircuit(len(qubits)), list(pairwise(qubits))
    for layer in range(layers):
        for qubit in qubits:
            circuit.u(angle + 0.01 * qubit, 0.4, 0.9, qubit)
        for pair in pairs[layer % 2 :: 2]:
            circuit.cz(*pair)
    return circuit


def open_finished(cluster, browser, circuit, **options):
    """Gives the result."""
    user = cluster.user()
    result = bondchain.run(circuit, server=cluster.urls[0], token=user.token, **options)
    browser.sign_in(f"{cluster.urls[0]}/#/runs/{user.client.runs()[0].id}", user.token)
    browser.sees(".title .badge", "done")
    return result


def rows_of_values(browser):
    """The words of each."""
    browser.one("[aria-label=Observables]")
    rows = browser.each("[aria-label=Observables] tbody tr", "[...e.cells].map(c => c.textContent).join(' ')")
    return [row.split() for row in rows]


def printed_rows(result):
    return [line.split() for line in describe(result).splitlines()]


def test_the_open_page_of_a_ladder_follows_its_extension_at_any_of_three_coordinators(browser, tmp_path):
    with separate_machines(tmp_path, etcd_config(tmp_path, lease_s=30)) as cluster:
        user, circuit = cluster.user(), workload("lab", tmp_path, 8, 12)
        urls = dict(zip(("c0", "c1", "c2"), cluster.urls, strict=True))
        at_leader = urls.pop(cluster.leader())
        shown = []
        for caps in (2, 3), (2, 3, 16):
            run = user.client.submit(circuit, submission(caps[-1], "key", ladder=Ladder(caps)))
            result = user.client.wait(run)
            if not shown:
                browser.sign_in(f"{at_leader}/#/runs/{run}", user.token)
            browser.sees("[aria-label=Observables] th", f"cap {caps[-1]}")
            of_largest_cap = [row[:1] + row[len(caps) :] for row in printed_rows(result)]
            shown.append(rows_of_values(browser))
            assert len(shown[-1]) == 8 and all(row in of_largest_cap for row in shown[-1])
            assert browser.each(".card .notice bdi") == result.warnings
        assert shown[0] != shown[1]
        browser.sees("[aria-label=History] td", "Bond cap 16 ended")

        browser.sign_in(f"{urls.popitem()[1]}/#/runs/{run}", user.token)
        browser.sees(".card", "Only the leader can serve them")
        browser.sees(".figures div", "cap 16")
        assert browser.each("#pulse") == ["Not live"]


def test_a_mean_of_shots_has_its_standard_error(cluster, browser):
    circuit = QuantumCircuit(2, 1)
    circuit.h(0), circuit.measure(0, 0), circuit.cx(0, 1)
    result = open_finished(cluster, browser, circuit, max_bond=4, shots=50, seed=1)
    row = rows_of_values(browser)[1]
    assert row in printed_rows(result) and row[2:] == ["±", f"{result.standard_errors['Z1']:.1e}"]
    browser.sees(".notes", "means over 50 trajectories")
    assert "no error bars" not in browser.sees(".card .heading", "Observables")


@pytest.mark.parametrize("kind", ["list", "list with bars", "sweep"])
def test_a_list_shows_the_values_of_its_members(cluster, browser, kind):
    circuits, options = [bricks(range(6), 6, angle) for angle in (0.3, 0.9)], {"error_bars": "bars" in kind}
    if kind == "sweep":
        circuits, options = bricks(range(6), 6, Parameter("a")), {"parameters": [[0.3], [0.9]]}
    result = open_finished(cluster, browser, circuits, max_bond=8, **options)
    rows = rows_of_values(browser)
    assert rows == printed_rows(result)[1:3] and ("±" in rows[0]) == ("bars" in kind)
    assert kind != "sweep" or [row[2] for row in rows] == ["0.3", "0.9"]
    browser.sees(".card .heading", "2 of 2 members")
    browser.sees(".notes", "observables of member 0 have a column")


def test_the_page_says_what_it_cannot_have(cluster, browser, tmp_path):
    user = cluster.user()
    user.client.wait(user.client.submit(bell(tmp_path), submission()))
    browser.sign_in(cluster.urls[0], user.token)
    browser.one("td a")
    browser.execute_script(REFUSE_VALUES)
    browser.execute_script(ADD_TO_STATUS, {"largest_bond": 0})
    browser.one("td a").click()
    browser.sees(".card", "cannot be shown just now. No machine can be reached")
    browser.sees(".figures div", "Truncation errorunknown")


def test_the_sites_of_a_light_cone_are_not_called_qubits(cluster, browser):
    options = {"max_bond": 8, "observables": ["Z100"], "light_cone": True}
    result = open_finished(cluster, browser, bricks(range(200), 2, 0.3), **options)
    assert result.held_count < 200
    assert f" {result.held_count} sites" in browser.sees(".subtitle", "submitted")


def test_the_sites_of_a_reordered_chain_are_not_called_qubits(cluster, browser):
    assert open_finished(cluster, browser, bricks([5, 0, 7, 2, 4, 1, 6, 3], 8, 0.9), max_bond=16).qubit_order
    browser.one(".map").send_keys(Keys.ARROW_RIGHT)
    browser.sees(".reading", "at sites 3–4")
    assert browser.each(".map .axis") == ["site"]


def test_a_click_on_the_word_cuts_hides_them(cluster, browser):
    open_finished(cluster, browser, bricks(range(6), 4, 0.3), max_bond=8)
    rows_of_values(browser)  # They move the button.
    browser.one(".map .cuts")
    browser.one("[data-toggle=cuts] span").click()
    assert browser.each("[data-toggle=cuts]", "e.ariaPressed") == ["false"] and not browser.each(".map .cuts")


@pytest.mark.filterwarnings("ignore:Member 0")
def test_the_history_of_a_list_names_members_and_no_caps(cluster, browser):
    open_finished(cluster, browser, [bricks(range(40), 60, 0.01)] * 2, max_bond=256, cutoff=1e-4)
    eventually(lambda: "still loading" not in browser.sees(".card .heading", "History"))
    while browser.each("[data-more=events]", "e.click()"):
        pass
    history = browser.each("[aria-label=History] td:nth-child(2)")
    assert {"Submitted", "Began member 0", "Began member 1"} <= set(history)
    assert not any("cap" in each for each in history)


def test_neither_a_restart_nor_cancelling_brings_zeros(browser, tmp_path):
    circuit, tuning = workload("lab", tmp_path, 32, 30_000), Tuning(checkpoint_every_s=1, run_ahead_layers=8)
    with one_host(tmp_path / "cluster") as cluster:
        run = cluster.operator.submit(circuit, submission(48, tuning=tuning))
        eventually(lambda: (cluster.operator.status(run).saved_gate_index or 0) > 600)
    with one_host(tmp_path / "cluster") as cluster:
        user = cluster.user(operator=True)
        before = user.client.status(run)

        def has_gone_on():
            status = user.client.status(run)
            assert status.largest_bond == 48 and status.truncation_error
            return status.attempt > 1 and status.checkpoint_count > before.checkpoint_count and status

        saved_gates = eventually(has_gone_on).saved_gate_index
        frames = user.client.timeline(run)
        user.client.cancel(run)
        largest = (max(each.bonds) for each in frames)
        assert set(dropwhile(lambda bond: bond < 48, largest)) == {48}
        gates = user.client.status(run).gates_done
        assert gates >= saved_gates
        browser.sign_in(cluster.urls[0], user.token)
        browser.sees("td", f"{gates:,} of ")
        browser.one("td a").click()
        browser.sees(".figures div", f"{gates:,} of ")
        browser.sees(".figures div", "Largest bond48")


def test_a_page_is_live_only_while_what_it_shows_is_new(cluster, browser):
    open_finished(cluster, browser, bricks(range(6), 4, 0.3), max_bond=8)
    browser.sees("#pulse", "Live")
    browser.execute_script(HOLD_REFRESHES)
    eventually(lambda: browser.execute_script("return 'goOn' in window"))
    assert "What you see is from" in browser.sees("#banner", "no fresh answer")
    assert browser.each("#pulse") == ["Not live"]
    browser.execute_script("goOn()")
    browser.sees("#pulse", "Live")


def test_signing_out_ends_that_session_and_no_other(cluster, browser):
    user = cluster.user("leaver")

    def ask(path, key):
        return httpx.get(
            cluster.urls[0] + path, headers={"Authorization": f"Bearer {key}"}, trust_env=False, timeout=120
        )

    browser.sign_in(cluster.urls[0], user.token)
    browser.sees("#user", "leaver")
    (key,) = browser.execute_script("return Object.values(sessionStorage)")
    same_session = [key, ask("/session", key).json()["key"], f"{key[:20]}.{key[20:]}"]  # Base 64 skips a dot.
    other = ask("/session", user.token).json()["key"]
    assert all(ask("/me", each).is_success for each in same_session[:2])
    browser.one("#sign-out").click()
    eventually(lambda: ask("/me", key).status_code == 401)
    assert {ask(path, each).status_code for each in same_session for path in ("/me", "/session")} == {401}
    assert ask("/me", other).is_success and ask("/me", user.token).is_success
