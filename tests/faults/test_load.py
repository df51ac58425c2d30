"""The campaign fails unless some result took each route, so its load must have a job for each."""

import pytest

from tests.faults.jobs import reference
from tests.faults.load import cast_of
from tests.faults.profiles import PROFILES
from tests.faults.promises.runs import ROUTES


@pytest.mark.parametrize("route", ["read locally", "traversed"])
def test_each_load_that_must_have_a_result_read_in_some_way_has_such_a_job(route):
    """The way follows from the request and the program, so a change of that rule can close a route."""
    for name in (name for name, profile in PROFILES.items() if route not in profile.routes_not_taken):
        jobs = [job for habits in cast_of(name).values() for job in habits.jobs if not job.has_members]
        meant = [job for job in jobs if job.exact_readout == (route == "traversed")]
        cheapest_first = sorted(meant, key=lambda job: job.qubits * job.layers * job.max_bond**3)
        assert any(ROUTES[route](reference(job).result) for job in cheapest_first), name
