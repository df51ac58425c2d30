"""A folder or a key finds its job again under other bytes, but never answers for an edited circuit."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit, qpy, transpile

import bondchain
from bondchain.errors import BadInput
from bondchain.mps.site import Site
from bondchain.mps.tensor import BlockTensor
from bondchain.reference.state import save_state
from bondchain.results.ladder import Ladder
from tests.service.clusters import one_host, submission
from tests.stages import all_spins_along, exchange

START = 'OPENQASM 3; include "stdgates.inc"; qubit[3] q; bit[3] c; '
FIRST_STEP = "ry(0.3) q[0]; cx q[0], q[1]; ry(0.5) q[2]; cx q[1], q[2]; "
LAST_STEP = " cx q[0], q[1]; cx q[1], q[2]; barrier q;"
MEASURED = "x q; c[0] = measure q[0]; cx q[0], q[1]; "


def run(folder, text, **options):
    (folder / "circuit.qasm").write_text(START + text)
    return bondchain.run(folder / "circuit.qasm", 8, dir=folder / "run", nodes=1, progress=False, **options)


@pytest.mark.parametrize(
    ("first", "edited", "options"),
    [
        (
            f"{FIRST_STEP} barrier q; x q[2]; {LAST_STEP}",
            f"{FIRST_STEP} x q[2]; barrier q; {LAST_STEP}",
            {"at_barriers": True},
        ),
        (
            f"{MEASURED} if (c[0]) c[1] = measure q[2];",
            f"{MEASURED} if (c[0]) c[2] = measure q[2];",
            {"shots": 1, "seed": 1},
        ),
        (FIRST_STEP, f"{FIRST_STEP} gphase(0.5);", {}),
    ],
    ids=["a gate crosses a barrier", "a measurement writes another bit", "a saved state's phase"],
)
def test_an_edit_that_changes_the_result_but_not_the_final_state_is_refused(tmp_path, first, edited, options):
    result = run(tmp_path, first, **options)
    with pytest.raises(BadInput, match="own `dir`"):
        run(tmp_path, edited, **options)
    assert run(tmp_path, first, **options).state_digest == result.state_digest


def test_a_start_state_that_is_turned_by_a_small_angle_is_another(tmp_path):
    def start_state(angle):
        tensor = BlockTensor.from_dense(np.reshape([np.cos(angle), np.sin(angle)], (1, 2, 1)))
        save_state(tmp_path / str(angle), [Site(index, tensor, np.ones(1)) for index in range(3)])
        return tmp_path / str(angle)

    run(tmp_path, FIRST_STEP, start_state=start_state(0.5))
    with pytest.raises(BadInput, match="own `dir`"):
        run(tmp_path, FIRST_STEP, start_state=start_state(0.5 + 1e-7))


def folder_job(folder, is_list):
    circuit = [exchange()] * 2 if is_list else exchange()
    return partial(bondchain.run, circuit, 4, ["X0", "Y0"], dir=folder, nodes=1, progress=False)


@pytest.mark.parametrize("is_list", [False, True])
def test_a_start_state_with_the_same_shards_in_other_bases_is_another(tmp_path, is_list):
    job = folder_job(tmp_path / "run", is_list)
    first = job(start_state=all_spins_along([1, 1]))
    with pytest.raises(BadInput, match="own `dir`"):
        job(start_state=all_spins_along([1, 1j]))
    assert job(start_state=all_spins_along([1, 1])).state_digest == first.state_digest


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("is_list", [False, True])
def test_a_start_state_that_has_lost_weight_is_another(tmp_path, is_list):
    (pair := QuantumCircuit(4)).ry(1.2, 0)
    pair.cx(0, 1)
    cut, job = (
        bondchain.run(pair, 1, keep_state=True, progress=False).state,
        folder_job(tmp_path / "run", is_list),
    )
    job(start_state=bondchain.State.from_arrays(cut.to_arrays()))
    with pytest.raises(BadInput, match="own `dir`"):
        job(start_state=cut)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("is_list", [False, True])
def test_a_start_state_with_the_same_digest_and_other_losses_is_another(tmp_path, is_list):
    whole, job = all_spins_along([1, 1]), folder_job(tmp_path / "run", is_list)
    first, *others = whole.sites
    cut = bondchain.State([replace(first, discarded=1e-3), *others], whole.label)
    assert cut.survey.digest == whole.survey.digest
    job(start_state=whole)
    with pytest.raises(BadInput, match="own `dir`"):
        job(start_state=cut)


def test_a_start_state_that_gives_a_named_seed_other_draws_is_another(tmp_path):
    state = all_spins_along([1, 1], 3)
    heir = bondchain.State(state.sites, state.label._replace(parent="0" * 32))
    run(tmp_path, MEASURED, start_state=state, shots=20, seed=1)
    with pytest.raises(BadInput, match="own `dir`"):
        run(tmp_path, MEASURED, start_state=heir, shots=20, seed=1)


@pytest.mark.filterwarnings("ignore")
def test_a_job_whose_program_depends_on_its_cap_can_be_given_more_caps(tmp_path):
    (ramp := QuantumCircuit(16)).h(range(16))
    for step in range(300):
        for at in [*range(0, 15, 2), *range(1, 15, 2)]:
            ramp.rzz((step + 1) / 1000, at, at + 1)
        ramp.rx(0.3 - step / 1000, range(16))
    with (path := tmp_path / "ramp.qpy").open("wb") as file:
        qpy.dump(
            transpile(ramp, basis_gates=["rz", "sx", "cz"], optimization_level=2, seed_transpiler=1), file
        )
    job = partial(bondchain.run, path, observables="Z7", dir=tmp_path / "run", nodes=1, progress=False)
    assert job(4).program_digest == job([2, 4]).program_digest == job([2, 3, 4]).program_digest
    with one_host(tmp_path / "cluster", nodes=1, machines=1) as cluster:
        client = cluster.user().client
        client.wait(run := client.submit(path, submission(4, "ramp")))
        assert client.submit(path, submission(4, "ramp", ladder=Ladder((2, 4)))) == run


@pytest.mark.filterwarnings("ignore")
def test_a_single_cap_that_is_given_more_knows_its_weak_gates_as_a_new_ladder_does(tmp_path):
    built = QuantumCircuit(6)
    for _ in range(6):
        built.rx(0.5, range(6)), built.rzz(0.4, [0, 1, 3, 4], [1, 2, 4, 5]), built.rzz(0.003, 2, 3)
    with (path := tmp_path / "link.qpy").open("wb") as file:
        qpy.dump(built, file)
    job, folder = partial(bondchain.run, path, observables="Z2", progress=False), tmp_path / "run"
    assert not job(4, dir=folder, nodes=1).pair_turns
    assert job([2, 4], dir=folder, nodes=1).pair_turns == (turns := job([2, 4]).pair_turns) and turns
    with one_host(tmp_path / "cluster", nodes=1, machines=1) as cluster:
        client = cluster.user().client
        client.wait(client.submit(path, submission(4, "link")))
        extended = client.wait(client.submit(path, submission(4, "link", ladder=Ladder((2, 4)))))
        assert extended.pair_turns == turns
