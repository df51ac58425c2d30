"""A checkpoint is saved as a state with each qubit in its place, and the reference goes on from it."""

import io
from pathlib import Path

import msgspec
import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2, transpile
from qiskit.quantum_info import random_unitary
from qiskit_aer.noise import amplitude_damping_error

from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import write_sites, zero_site
from bondchain.readout.request import Request
from bondchain.reference.checkpoint import Checkpoint, load_checkpoint, save_checkpoint
from bondchain.reference.loop import run_reference
from bondchain.reference.order import order_at
from bondchain.reference.state import label_of, load_state, survey_of
from tests.command import bondchain, result_of
from tests.mps.oracles import dense

COUNT, TRUNCATION, NOTHING = 8, Truncation(16), Request()
ANGLES = 0.3 + 0.3 * np.arange(COUNT)


def with_distant_gates(is_along_x: bool = False, is_dynamic: bool = False) -> QuantumCircuit:
    """Each inner qubit keeps its own value of Z, or else of X, from its first gate on."""
    circuit, random = QuantumCircuit(COUNT, 1), np.random.default_rng(1)
    if is_dynamic:
        circuit.h(0)
        circuit.measure(0, 0)
    for qubit, angle in enumerate(ANGLES):
        circuit.ry(angle + np.pi / 2 * is_along_x, qubit)
    for number in range(60):
        control, target = int(random.integers(1, COUNT - 1)), [0, COUNT - 1][number % 2]
        (circuit.rxx if is_along_x else circuit.rzz)(random.uniform(0, 3), control, target)
        circuit.ry(random.uniform(0, 3), target)
        if is_dynamic:
            with circuit.if_test((0, 1)):
                (circuit.rx if is_along_x else circuit.rz)(0.4, range(COUNT))
    return circuit


def save_at(layer: int, data: bytes, folder: Path, request: Request = NOTHING) -> None:
    program = Program(io.BytesIO(data))
    gate_index, sites = (
        int(program.layer_starts[layer]),
        [zero_site(index) for index in range(program.site_count)],
    )

    def keep(_, so_far):
        sites[:] = so_far

    run_reference(program, TRUNCATION, request, until=gate_index, on_gate=keep)
    files = {"program": data, "request": msgspec.msgpack.encode(request)}
    for name, own in ("odd", sites[1::2]), ("even", sites[::2]):
        write_sites(shard := io.BytesIO(), own)
        files[name] = shard.getvalue()
    checkpoint = Checkpoint(layer, gate_index, TRUNCATION, "program", "request", ("odd", "even"))
    save_checkpoint(folder, checkpoint, lambda name: io.BytesIO(files[name]))


def values_in(folder: Path, letter: str) -> list[float]:
    options = CompileOptions(start=survey_of(sorted(folder.glob("*.npz"))).outline)
    nothing = Program(io.BytesIO(program_of(QuantumCircuit(COUNT), options)))
    request = Request(tuple(f"{letter}{qubit}" for qubit in range(1, COUNT - 1)))
    return list(
        run_reference(nothing, TRUNCATION, request, start=load_state(folder, nothing.header))[0].values
    )


@pytest.mark.parametrize(("is_dynamic", "is_noted"), [(False, True), (False, False), (True, True)])
@pytest.mark.parametrize("keep_order", [True, False])
@pytest.mark.parametrize("letter", "ZX")
def test_each_qubit_is_in_its_place_and_basis(
    letter, keep_order, is_dynamic, is_noted, tmp_path, monkeypatch
):
    data = program_of(with_distant_gates(letter == "X", is_dynamic), CompileOptions(keep_order=keep_order))
    program = Program(io.BytesIO(data))
    assert program.exchanges() is not None
    if not is_noted:
        monkeypatch.setattr(Program, "exchanges", lambda _: None)
    first = 1 + max(program.page(site, 0).layers[:8].max() for site in range(COUNT))
    layers = range(int(first), program.depth + 1, 3)
    assert len({order_at(program, layer) for layer in layers}) > 1
    for layer in layers:
        save_at(layer, data, tmp_path / str(layer))
        assert values_in(tmp_path / str(layer), letter) == pytest.approx(np.cos(ANGLES[1:-1]), abs=1e-9)


def test_a_checkpoint_in_the_middle_of_a_draw_is_read_as_the_state_that_it_holds(tmp_path):
    """Until its staircases end, the Schmidt values on the left of a draw are out of date."""
    circuit = QuantumCircuit(COUNT)
    circuit.ry(1.0, 0)
    circuit.cx(range(COUNT - 1), range(1, COUNT))
    circuit.append(amplitude_damping_error(4e-4).to_instruction(), [COUNT - 1])
    data = program_of(circuit, CompileOptions())
    signs = 1 - 2 * np.indices([2] * COUNT).reshape(COUNT, -1)[1:-1]
    for layer in range(1, Program(io.BytesIO(data)).depth + 1):
        save_at(layer, data, folder := tmp_path / str(layer))
        chances = abs(dense(load_state(folder)).ravel()) ** 2
        assert values_in(folder, "Z") == pytest.approx(signs @ chances / chances.sum(), abs=1e-12)


def symmetric() -> QuantumCircuit:
    circuit = QuantumCircuit(14)
    circuit.h(range(14))
    for _ in range(30):
        circuit.rx(0.4, range(14))
        for left in [*range(0, 13, 2), *range(1, 13, 2)]:
            circuit.rzz(0.7, left, left + 1)
    return circuit


@pytest.mark.parametrize("make", [with_distant_gates, symmetric])
def test_the_reference_goes_on_with_the_bits_of_an_unbroken_run(make, tmp_path):
    data = program_of(make(), CompileOptions())
    whole = Program(io.BytesIO(data))
    assert bool(whole.header.final_axes) == (make is symmetric)
    save_at(whole.depth // 2, data, tmp_path / "saved")
    checkpoint, program, request, sites = load_checkpoint(tmp_path / "saved")
    rest, _ = run_reference(program, TRUNCATION, request, start=sites, start_layer=checkpoint.layer)
    assert rest.state_digest == run_reference(whole, TRUNCATION)[0].state_digest


def test_a_checkpoint_in_other_bases_is_saved_in_the_users(tmp_path):
    data = program_of(symmetric(), CompileOptions())
    program = Program(io.BytesIO(data))
    save_at(program.depth // 2, data, tmp_path / "saved")
    _, expected = run_reference(program, TRUNCATION, until=int(program.layer_starts[program.depth // 2]))
    for site, right in zip(load_state(tmp_path / "saved"), expected, strict=True):
        assert np.array_equal(site.tensor.dense(), right.tensor.dense())


def test_generic_gates_need_the_compilers_note_and_without_it_no_state_is_made_up(tmp_path, monkeypatch):
    circuit = QuantumCircuit(COUNT)
    for number in range(30):
        circuit.unitary(random_unitary(4, seed=number), [number % COUNT, (number + 1 + number % 5) % COUNT])
    data = program_of(circuit, CompileOptions())
    program = Program(io.BytesIO(data))
    order = list(program.header.start_order or range(COUNT))
    for (_, bond, _), is_exchange in zip(program.stored_gates(), program.exchanges(), strict=True):
        if is_exchange:
            order[bond], order[bond + 1] = order[bond + 1], order[bond]
    assert order == list(program.header.qubit_order or range(COUNT))
    save_at(program.depth // 2, data, tmp_path / "noted")

    monkeypatch.setattr(Program, "exchanges", lambda _: None)
    with pytest.raises(BadInput, match="does not show where"):
        save_at(program.depth // 2, data, tmp_path / "saved")
    assert not list((tmp_path / "saved").glob("*.npz")) and load_checkpoint(tmp_path / "saved")


def test_a_damaged_folder_is_refused(tmp_path):
    save_at(20, program_of(with_distant_gates(), CompileOptions()), folder := tmp_path / "saved")
    next(folder.glob("*.npz")).write_bytes(b"nothing")
    for each in folder, tmp_path:
        with pytest.raises(BadInput, match="not a sound checkpoint"):
            load_checkpoint(each)


def test_a_folder_that_exists_is_filled_and_not_replaced(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    save_at(4, program_of(symmetric(), CompileOptions()), Path())
    assert len(load_state(Path())) == len(load_checkpoint(Path())[-1]) == 14


def test_the_command_goes_on_with_the_draws_of_the_saved_shot(tmp_path):
    circuit = QuantumCircuit(3, 1)
    for _ in range(30):
        circuit.ry(1.1, range(3)), circuit.cx(0, 1), circuit.cx(1, 2), circuit.measure(1, 0)
    circuit.ry(0.3, 1)
    qasm2.dump(circuit, path := tmp_path / "drawn.qasm")
    request = Request(shots=1, seed=7, trajectory=5)
    data = program_of(circuit, CompileOptions.to_read(request, True))
    whole = Program(io.BytesIO(data))
    save_at(whole.depth // 2, data, tmp_path / "saved", request)
    options = "--max-bond", 16, "--from-checkpoint", tmp_path / "saved"
    wanted = run_reference(whole, TRUNCATION, request)[0].state_digest
    for draws in (), ("--seed", 7, "--trajectory", 5):
        assert result_of("reference", path, tmp_path, *options, *draws)["state_digest"] == wanted
    for draws in ("--seed", 8), ("--trajectory", 0):
        assert "trajectory 5 of the seed 7" in bondchain("reference", path, *options, *draws).stderr


def test_a_transpiled_runs_layout_is_known_only_at_its_end(tmp_path):
    data = program_of(transpile(with_distant_gates(), initial_layout=[*range(1, COUNT), 0]), CompileOptions())
    depth = Program(io.BytesIO(data)).depth
    for layer, layout in (depth // 2, None), (depth, (*range(1, COUNT), 0)):
        save_at(layer, data, tmp_path / str(layer))
        assert label_of(tmp_path / str(layer)).final_layout == layout
