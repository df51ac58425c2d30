"""A key or a folder finds the job that follows another run, and no other."""

import dataclasses
import os
from functools import partial

import pytest
from msgspec import UNSET
from msgspec.structs import replace
from qiskit import transpile

from bondchain import State
from bondchain.errors import BadInput
from bondchain.frontend import remote
from bondchain.frontend.options import make_job
from bondchain.schemas.submission import Tuning
from tests import command
from tests.service.clusters import one_host, submission
from tests.service.researcher import Researcher
from tests.stages import kicks, run

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def ada(tmp_path_factory, tmp_path):
    with one_host(tmp_path_factory.mktemp("cluster")) as cluster:
        yield Researcher(cluster, tmp_path)


def test_a_key_is_refused_for_other_parameters_from_a_pipe(ada):
    first = ada.ladder(2, 3).origin.final_state
    step = ada.folder / "step.qasm"
    step.write_text('OPENQASM 3.0;\ninclude "stdgates.inc";\ninput float a;\nqubit[8] q;\nrx(a) q[0];\n')
    line = f"submit {step} --max-bond 8 --start-state {first} --key sweep --parameters /dev/stdin"
    environment = os.environ | {"BONDCHAIN_SERVER": ada.server, "BONDCHAIN_TOKEN": ada.user.token}
    sweep = partial(command.bondchain, *line.split(), env=environment)
    assert sweep(input="0.1\n").returncode == 0
    other = sweep(input="2.9\n")
    assert other.returncode and "key" in other.stderr


def test_a_stage_that_was_stored_with_a_larger_limit_is_found_with_a_lower_one_too(ada):
    first, path = run(kicks(1), 32, tolerance=1e-3, keep_state=True), ada.file("more.qasm", kicks(1))

    def submit(job):
        return remote.submit(ada.client, job, job.submission("more", Tuning()))

    stored = submit(dataclasses.replace(make_job(path, 1024, (), after=first), past=UNSET))
    for limit in 1024, None, 32:  # None stands for the earlier run's.
        assert submit(make_job(path, limit, (), after=first)) == stored


def test_a_stored_stage_opens_although_a_new_one_is_refused(tmp_path):
    first = run(kicks(1).measure_all(inplace=False), 16, keep_state=True)
    follow = partial(run, kicks(1), start_state=State(first.state.sites), nodes=1, dir=tmp_path / "run")
    with pytest.raises(BadInput, match="ends in measurements"):
        follow(after=first)
    stored = follow(after=replace(first, measured_qubits=(), has_final_measurements=False))
    assert follow(after=first).state_digest == stored.state_digest


def test_uploaded_shards_hold_the_next_stage_to_their_past(ada):
    def follow(first, more, key, **changes):
        request = replace(first.settings.request, **changes)
        with first.state.as_folder() as folder:
            asked = submission(16, key, request=request)
            return ada.client.submit(ada.file("more.qasm", more), asked, folder, series=first.plain_series)

    uneven = run(kicks(3), 16, every_layers=4, keep_state=True)
    sampled = run(kicks(1), 16, at_barriers=True, shots=5, seed=1, sample_series=True, keep_state=True)
    mirrored = transpile(kicks(1), initial_layout=range(kicks(1).num_qubits)[::-1])
    laid_out = run(mirrored, 16, at_barriers=True, keep_state=True)
    for first, problem in (uneven, "between two such points"), (sampled, "seed 1"), (laid_out, "its qubit 0"):
        with pytest.raises(BadInput, match=problem):
            follow(first, kicks(1), problem)
    name = follow(sampled, kicks(1), "sound", seed=2)
    assert follow(sampled, kicks(1), "sound", seed=2) == name
    assert ada.client.wait(name).earlier_seeds == (1,)
