"""The campaign fails unless some result took each route, so its load must have a job for each."""

from tests.faults.jobs import reference
from tests.faults.load import cast_of
from tests.faults.profiles import PROFILES
from tests.faults.promises.runs import ROUTES

LONG_CHAIN_FROM = 80  # Qubits. A shorter chain is never read in stretches.


def test_each_load_that_must_have_a_result_read_in_stretches_has_such_a_job():
    """Whether a guess stands depends on the readout's allowance, so a change there can close this route."""
    route = "read in stretches"
    for name in (name for name, profile in PROFILES.items() if route not in profile.routes_not_taken):
        jobs = [job for habits in cast_of(name).values() for job in habits.jobs]
        long_chains = [job for job in jobs if job.qubits >= LONG_CHAIN_FROM]
        cheapest_first = sorted(long_chains, key=lambda job: job.qubits * job.layers * job.max_bond**3)
        assert any(ROUTES[route](reference(job).result) for job in cheapest_first), name
