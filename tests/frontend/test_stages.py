"""Random circuits are cut into stages, and each stage follows the one before it in some random way.

The joined series must be that of the whole circuit's state vector. A stage that is asked to follow anything
but the whole result may be refused instead.
"""

from contextlib import suppress
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit

import bondchain
from bondchain.errors import BadInput
from bondchain.frontend import remote
from bondchain.frontend.options import make_job
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from tests.service.clusters import one_host, submission
from tests.service.researcher import Researcher
from tests.stages import each_column, exact_series, run

pytestmark = pytest.mark.filterwarnings("ignore")
QUBITS, EXACT_CAP = 6, 8
READ = Request(tuple(f"{letter}{qubit}" for letter in "XZ" for qubit in range(QUBITS)), at_barriers=True)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


def random_steps(rng, count):
    circuit = QuantumCircuit(QUBITS, 1)
    for _ in range(count):
        for qubit in range(QUBITS):
            circuit.ry(rng.uniform(0.5, 2.5), qubit), circuit.rz(rng.uniform(0, 6), qubit)
        for first in rng.sample(range(QUBITS), QUBITS):
            circuit.cx(first, (first + rng.choice([1, 1, 2])) % QUBITS)
        circuit.barrier()
    return circuit


# The ways to follow a result.


def in_this_process(ada, earlier, more):
    return run(more, EXACT_CAP, after=earlier, start_state=_loaded(ada, earlier))


def from_files(ada, earlier, more):
    earlier.save(path := ada.folder / "earlier.json")
    _loaded(ada, earlier).save(folder := ada.folder / f"state-{len(list(ada.folder.iterdir()))}")
    return ada.run(more, EXACT_CAP, after=path, start_state=folder)


def on_the_cluster(ada, earlier, more):
    return ada.run(more, EXACT_CAP, after=earlier)


def as_submit_does(ada, earlier, more):
    job = make_job(ada.file("more.qasm", more), EXACT_CAP, (), lambda: ada.client, after=earlier)
    key = f"job {len(ada.client.runs())}"
    return _fetched(ada, remote.submit(ada.client, job, job.submission(key, Tuning(), keep_state=True)))


def over_http(ada, earlier, more):
    name = (earlier.origin.final_state or "nowhere").removeprefix("run:")
    asked = submission(EXACT_CAP, request=READ, start_from=name, keep_state=True)
    return _fetched(ada, ada.client.submit(ada.file("more.qasm", more), asked, series=earlier.plain_series))


def _fetched(ada, name):
    return remote.with_history(ada.client, name, ada.client.wait(name))


def _loaded(ada, result):
    state = ada.state(result)
    return bondchain.State(state.sites, state.label)


WAYS = in_this_process, from_files, on_the_cluster, as_submit_does, over_http


@pytest.mark.parametrize("seed", range(3))
def test_a_whole_result_is_always_followed(cluster, seed, tmp_path):
    rng, ada = Random(seed), Researcher(cluster, tmp_path)
    whole = random_steps(rng, 2)
    caps = rng.choice([EXACT_CAP, [2, EXACT_CAP]])
    result = ada.run(whole, caps, READ.observables, at_barriers=True, keep_state=True)
    for follow in *rng.sample(WAYS[1:], len(WAYS) - 1), in_this_process:
        result = follow(ada, result, more := random_steps(rng, rng.randint(1, 3)))
        whole.compose(more, inplace=True)
        np.testing.assert_allclose(result.series.values, exact_series(whole, "XZ"), atol=1e-5)


@pytest.mark.parametrize("kind", ["partial", "smaller cap", "extended", "deleted", "measured"])
def test_anything_else_is_followed_rightly_or_refused(cluster, kind, tmp_path):
    rng, ada = Random(kind), Researcher(cluster, tmp_path)
    first, still = random_steps(rng, rng.randint(3, 5)), QuantumCircuit(QUBITS)
    still.cz(0, 1), still.barrier(), still.cz(0, 1)
    if kind == "measured":
        first.measure(0, 0)

    def ladder(*caps):
        asked = submission(caps[-1], "first", request=READ, ladder=Ladder(caps), keep_state=True)
        return _fetched(ada, ada.client.submit(ada.file("first.qasm", first), asked))

    earlier = ladder(2, 3)
    if kind == "partial":
        series = each_column(earlier.plain_series, lambda column: column[:2])
        earlier = replace(earlier.ladder[-1], plain_series=series, state_digest="")
    elif kind == "smaller cap":
        earlier = earlier.ladder[0].with_origin(earlier.origin)
    elif kind == "extended":
        earlier = earlier.ladder[-1]
        ladder(2, 3, EXACT_CAP)
    elif kind == "deleted":
        ada.client.delete(earlier.origin.final_state.removeprefix("run:"))
    wanted = earlier.series.values[-1].copy()
    if kind == "measured":
        wanted[0] = 0  # A qubit that has been measured has no X.
    for follow in WAYS:
        with suppress(BadInput):
            found = follow(ada, earlier, still).series.values[-1]
            assert found[0] == pytest.approx(wanted[0], abs=1e-5), follow.__name__
