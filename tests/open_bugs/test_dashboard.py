"""What the dashboard leaves out, or says wrongly, in a real browser."""

from functools import partial

import pytest
from msgspec.structs import replace

import bondchain
from bondchain.results.ladder import Ladder
from tests.command import workload
from tests.etcd_cluster import eventually
from tests.hamiltonians.exact import text
from tests.hamiltonians.test_ground import heisenberg
from tests.open_bugs.marks import StillThere, demand, given, open_bug
from tests.service.clusters import submission
from tests.service.test_dashboard import browser, cluster  # noqa: F401

# ruff: noqa: F811
open_bug = partial(open_bug, raises=StillThere)
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def page_of_model(cluster, browser, call, **options):
    """The text of the last job's page, once it has its values."""
    user = cluster.user()
    where = {"server": cluster.urls[0], "token": user.token, "progress": False}
    result = call(text(heisenberg(4)), max_bond=8, start_bits="0101", **where, **options)
    run = max(user.client.runs(), key=lambda each: each.submitted_at).run
    browser.sign_in(f"{cluster.urls[0]}/#/runs/{run}", user.token)
    browser.sees("[aria-label=Observables] tr", "Z0")
    return result, browser.each("#page")[0]


@open_bug("the page shows only the observables")
def test_the_page_of_a_ground_state_has_its_energy(cluster, browser):
    result, page = page_of_model(cluster, browser, bondchain.ground_state)
    demand(f"{abs(result.energy):.6f}"[:5] in page, page)


@open_bug("status leaves the verdict of an evolution open")
def test_the_page_of_a_finished_evolution_says_that_its_tolerance_is_met(cluster, browser):
    result, page = page_of_model(cluster, browser, bondchain.evolve, times=[0.5, 1], tolerance=1e-4)
    given(result.tolerance_met, "the tolerance is met")
    demand("the result will tell" not in page)


@open_bug("the card of a tolerance does not look at the run's state", strict=False)  # Between rungs none is.
def test_a_cancelled_climb_has_no_rung_under_way(cluster, browser, tmp_path):
    user, asked = cluster.user(), replace(submission(512), ladder=Ladder((512,), 1e-9))
    run = user.client.submit(workload("lab", tmp_path, 32, 3000), asked)
    eventually(lambda: user.client.status(run).gates_done)
    user.client.cancel(run)
    browser.sign_in(f"{cluster.urls[0]}/#/runs/{run}", user.token)
    browser.sees(".title", "ancelled")
    demand("under way" not in "".join(browser.each("[aria-label='Rungs'] tr")))


@open_bug("two clauses are joined that say the same")
def test_a_tolerance_that_estimates_meet_is_said_to_be_so_once(cluster, browser, tmp_path):
    user, asked = cluster.user(), replace(submission(256), ladder=Ladder((256,), 1e-2, "estimate"))
    run = user.client.submit(workload("ising", tmp_path, 14, 30), asked)
    given(user.client.wait(run).tolerance_met, "the tolerance is met")
    browser.sign_in(f"{cluster.urls[0]}/#/runs/{run}", user.token)
    heading = browser.sees(".card .heading", "Tolerance")
    demand(heading.count("estimates") <= 1, heading)
