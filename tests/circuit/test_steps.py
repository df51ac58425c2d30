"""A point is the end of a step, also where a step's last layer could take in gates of the next."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit.library import RYGate
from qiskit.quantum_info import SparsePauliOp
from qiskit_aer.noise import NoiseModel, coherent_unitary_error, pauli_error
from scipy.linalg import expm

import bondchain
from tests.circuit.programs import assert_same_state, compiled, refusal
from tests.fuzz.series import chain, grid

EVEN, ODD = chain(8)
SWEEP = [[(left, left + 1)] for left in range(7)]
LAYERS = {
    "second order": [EVEN, ODD, EVEN],
    "ladder": grid(4, 2),
    "sweep": SWEEP,
    "sweep and back": SWEEP + SWEEP[-2::-1],
    "dimers": [EVEN],
}


def trotter(layers, step_count, has_barriers=False, opening=None):
    circuit = opening.copy() if opening else QuantumCircuit(8)
    if not opening:
        circuit.x([1, 2, 5, 6])
    for _ in range(step_count):
        for pair in (pair for layer in layers for pair in layer):
            circuit.rxx(0.3, *pair), circuit.ryy(0.4, *pair), circuit.rzz(0.5, *pair)
        if has_barriers:
            circuit.barrier()
    return circuit


@pytest.mark.parametrize("has_barriers", [False, True])
@pytest.mark.parametrize("name", LAYERS)
def test_there_is_a_point_after_every_step(name, has_barriers):
    layers = LAYERS[name]
    program = compiled(trotter(layers, 5, has_barriers), every_layers=len(layers))
    for count, layer in zip(range(1, 5), program.header.barrier_layers, strict=True):
        assert_same_state(program, trotter(layers, count), layer)


@pytest.mark.parametrize("name", ["second order", "ladder", "sweep"])
def test_a_run_may_stop_only_after_whole_steps_and_names_them(name):
    layers = LAYERS[name]
    program = compiled(trotter(layers, 9), may_stop=True)
    step_count, rest = divmod(program.header.every_layers, len(layers))
    assert rest == 0
    for number, layer in enumerate(program.header.barrier_layers, 1):
        assert_same_state(program, trotter(layers, number * step_count), layer)


@pytest.mark.parametrize(
    ("step", "ramped"),
    [
        (["rzz", "rxx", "rzz"], {"rzz", "rxx"}),
        (["rzz", "rxx", "rzz"], {"rxx"}),
        (["rxx", "ryy", "rxx"], {"rxx", "ryy"}),
    ],
)
def test_a_ramp_of_second_order_stops_only_after_whole_steps_though_their_parts_have_one_shape(step, ramped):
    circuit = QuantumCircuit(8)
    for number in range(12):
        for name, share in zip(step, [0.5, 1, 0.5], strict=True):
            for pair in EVEN + ODD:
                getattr(circuit, name)(share * (0.3 + 0.02 * number * (name in ramped)), *pair)
    assert compiled(circuit, may_stop=True).header.every_layers % 6 == 0


@pytest.mark.parametrize("name", ["second order", "ladder"])
def test_a_point_inside_a_step_is_refused(name):
    assert "read every 3 layers" in refusal(trotter(LAYERS[name], 4), every_layers=2)


@pytest.mark.parametrize("when", [{"every_layers": 2}, {"may_stop": True}])
def test_a_first_layer_that_is_not_part_of_a_step_is_not_taken_for_one(when):
    """It makes singlets, or is the half step of a circuit of second order whose other halves are joined."""
    opening = QuantumCircuit(8)
    for pair in EVEN:
        opening.rxx(0.15, *pair), opening.ryy(0.2, *pair), opening.rzz(0.25, *pair)
    assert "first layer" in refusal(trotter([ODD, EVEN], 8, opening=opening), **when)


def test_of_two_barriers_between_layers_the_point_is_at_the_one_that_ends_the_step():
    def kicked(step_count):
        circuit = QuantumCircuit(8)
        for _ in range(step_count):
            circuit = trotter([EVEN, ODD], 1, has_barriers=True, opening=circuit if circuit.data else None)
            circuit.rx(0.6, range(8))
            circuit.barrier()
        return circuit

    program = compiled(kicked(4), every_layers=2)
    for count, layer in zip(range(1, 4), program.header.barrier_layers, strict=True):
        assert_same_state(program, kicked(count), layer)


def test_a_kick_at_both_ends_could_begin_or_end_a_step():
    circuit = QuantumCircuit(8)
    for _ in range(4):
        circuit.h(range(8))
        circuit.cz(*zip(*EVEN, *ODD, strict=True))
    circuit.h(range(8))
    assert "could end one step or begin the next" in refusal(circuit, every_layers=2)


def test_a_small_transpiled_circuit_may_repeat_one_pattern_and_is_refused_all_the_same():
    text = "qreg q[3]; h q[1]; h q[0];" + "rzz(1) q[0],q[1]; h q[2]; rzz(1) q[1],q[2];" * 4 + "h q[2];"
    assert "the order that a transpiler gives" in refusal(text, every_layers=2)


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_noise_before_the_last_measurements_is_not_taken_for_the_channel_that_begins_a_step():
    error, circuit = coherent_unitary_error(RYGate(0.3).to_matrix()), QuantumCircuit(4, 4)
    for _ in range(4):
        for qubit in range(4):
            circuit.append(error, [qubit])
        circuit.cz([0, 2, 1], [1, 3, 2])
    circuit.measure(range(4), range(4))
    model = NoiseModel()
    model.add_all_qubit_quantum_error(pauli_error([("Z", 0.01), ("I", 0.99)]), "measure")
    options = {"every_layers": 2, "shots": 2, "progress": False}
    found = bondchain.run(circuit, 8, "Z0", noise_model=model, **options).series.values
    np.testing.assert_allclose(found, bondchain.run(circuit, 8, "Z0", **options).series.values, atol=1e-12)


def diluted(layers, step_count):
    """Each step leaves out other gates. The first odd bond is often free to join the layer before it."""
    circuit = QuantumCircuit(8)
    for number in range(step_count):
        left_out = [{0, 2}, {3}, {4}, set(), {0}][number % 5]
        for left, right in (pair for layer in layers for pair in layer):
            if left not in left_out:
                circuit.rxx(0.3, left, right), circuit.rzz(0.5, left, right)
        circuit.ry(0.4, range(8))
    return circuit


def test_brickwork_may_leave_out_gates():
    program = compiled(diluted([EVEN, ODD], 7), every_layers=2)
    for count, layer in zip(range(1, 7), program.header.barrier_layers, strict=True):
        assert_same_state(program, diluted([EVEN, ODD], count), layer)


@pytest.mark.parametrize("name", ["second order", "sweep", "sweep and back"])
def test_other_steps_may_not(name):
    assert "does not repeat one pattern" in refusal(diluted(LAYERS[name], 7), every_layers=2)


def changing(parts, step_count, change, has_singlets=False):
    """Each part is the name of a gate with its pairs, or a kick. The steps are all different."""
    circuit = QuantumCircuit(8)
    circuit.ry(0.7, range(8))
    if has_singlets:
        circuit.cx(*zip(*EVEN, strict=True))
    for number in range(step_count):
        for name, pairs in parts:
            if name == "kick":
                circuit.rx(0.4, range(8))
            for left, right in pairs:
                if change == "ramp" or left != number % 7:
                    getattr(circuit, name)(0.3 + (change != "gaps") * number / 10, left, right)
    return circuit


KICK = [("kick", [])]
CHANGES = ["gaps", "ramp", "both"]


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("kick", [[], KICK], ids=["plain", "kicked"])
def test_a_layer_of_singlets_does_not_shift_the_points_of_steps_that_change(kick, change):
    circuit = changing([("rzz", ODD), ("rzz", EVEN), *kick], 6, change, has_singlets=True)
    for options in {"every_layers": 2}, {"may_stop": True}:
        assert "first layer is unlike" in refusal(circuit, **options)


def test_a_half_step_does_not_shift_the_points_where_gates_are_left_out():
    circuit = QuantumCircuit(8)
    for number in range(11):
        for left, right in ODD if number % 2 else EVEN:
            if left != number % 5:
                circuit.rxx(0.15 if number in (0, 10) else 0.3, left, right)
    assert "first layer is unlike" in refusal(circuit, every_layers=2)


@pytest.mark.parametrize("change", CHANGES)
def test_a_spare_layer_at_the_end_is_no_reason_to_refuse(change):
    parts = [("rzz", EVEN), ("rzz", ODD), *KICK]
    circuit = changing(parts, 4, change)
    circuit.cx(*zip(*EVEN, strict=True))
    circuit.rx(0.4, range(8))
    program = compiled(circuit, every_layers=2)
    for count, layer in zip(range(1, 5), program.header.barrier_layers, strict=True):
        assert_same_state(program, changing(parts, count, change), layer)


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("kick", [[], KICK], ids=["plain", "kicked"])
def test_brickwork_that_changes_stops_only_after_all_parts_of_a_step(kick, change):
    parts = [(name, pairs) for name in ("rxx", "ryy", "rzz") for pairs in (EVEN, ODD)] + kick
    program = compiled(changing(parts, 7, change), may_stop=True)
    assert program.header.every_layers == 12
    for count, layer in zip((2, 4, 6), program.header.barrier_layers, strict=True):
        assert_same_state(program, changing(parts, count, change), layer)


def test_brickwork_that_ends_between_two_rare_kicks_may_still_stop():
    circuit = changing([("rzz", EVEN), ("rzz", ODD)] * 3 + KICK, 3, "both")
    circuit.rzz(0.3, *zip(*EVEN, strict=True)), circuit.rzz(0.3, *zip(*ODD, strict=True))
    assert compiled(circuit, may_stop=True).header.every_layers == 8


@pytest.mark.parametrize("change", ["none", *CHANGES])
@pytest.mark.parametrize("lacks_last_layer", [False, True])
@pytest.mark.parametrize("is_kick_first", [False, True])
def test_a_first_step_that_lacks_a_layer_does_not_shift_the_points(is_kick_first, lacks_last_layer, change):
    circuit, step_count = QuantumCircuit(8), 7
    for number in range(step_count):
        layers = [EVEN] * (number > 0) + [ODD] * (number < step_count - lacks_last_layer)
        circuit.rx(0.4, range(8)) if is_kick_first else None
        for left, right in (pair for layer in layers for pair in layer):
            if change in ("none", "ramp") or left != number % 7:
                circuit.rzz(0.3 + (change in ("ramp", "both")) * number / 10, left, right)
        circuit.rx(0.4, range(8)) if not is_kick_first else None
    for options in {"every_layers": 2}, {"may_stop": True}:
        assert "unclear where a step ends" in refusal(circuit, **options)


def test_a_kick_may_lie_in_the_middle_of_every_step():
    def kicked(step_count):
        circuit = QuantumCircuit(8)
        circuit.h(range(8))
        for _ in range(step_count):
            circuit.rzz(0.3, *zip(*EVEN, strict=True))
            circuit.rx(0.4, range(8))
            circuit.rzz(0.3, *zip(*ODD, strict=True))
        return circuit

    program = compiled(kicked(4), every_layers=2)
    for count, layer in zip(range(1, 4), program.header.barrier_layers, strict=True):
        assert_same_state(program, kicked(count), layer)


@pytest.mark.parametrize(("steps_per_kick", "step_count"), [(1, 5), (3, 8)])
def test_a_preparation_is_not_taken_for_a_first_kick_if_the_kicks_never_change(steps_per_kick, step_count):
    """No kick follows the last step, so nothing shows that the others end their steps."""
    circuit = QuantumCircuit(8)
    circuit.h(range(8))
    for number in range(1, step_count + 1):
        circuit.rzz(0.3, *zip(*EVEN, *ODD, strict=True))
        if number % steps_per_kick == 0 and number < step_count:
            circuit.rx(0.4, range(8))
    assert "could end one step or begin the next" in refusal(circuit, every_layers=2)


def monitored(parts, step_count):
    """k: a kick; e, o: a layer of bonds; b: both; m: all qubits are measured; r: one is reset.

    f: one is reset that is 0 at first.
    """
    circuit = QuantumCircuit(8, 8)
    circuit.h([0, 3, 4])
    for part in parts * step_count:
        {
            "k": lambda: circuit.ry(0.5, range(8)),
            "b": lambda: circuit.rxx(0.9, *zip(*EVEN, *ODD, strict=True)),
            "e": lambda: circuit.rxx(0.9, *zip(*EVEN, strict=True)),
            "o": lambda: circuit.rxx(0.9, *zip(*ODD, strict=True)),
            "f": lambda: circuit.reset(1),
            "m": lambda: circuit.measure(range(8), range(8)),
            "r": lambda: circuit.reset(3),
            "|": circuit.barrier,
        }[part]()
    return circuit


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("parts", ["bm", "kbm", "bkm", "bmr", "mb", "kmb"])
def test_a_step_may_end_with_measurements_though_the_last_ones_are_final(parts):
    options = {"observables": ["Z1", "X3", "Z4"], "seed": 3, "progress": False}
    found = bondchain.run(monitored(parts, 4), 16, every_layers=2, **options).series.values
    wanted = bondchain.run(monitored(parts + "|", 4), 16, at_barriers=True, **options).series.values
    np.testing.assert_allclose(found[1:4], wanted[:3], atol=1e-9)


def test_measurements_that_neither_end_of_the_circuit_has_could_be_in_either_step():
    circuit = monitored("bm", 3)
    circuit.rxx(0.9, *zip(*EVEN, *ODD, strict=True))
    assert "could end one step or begin the next" in refusal(circuit, every_layers=2)


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("step_count", [2, 4])
@pytest.mark.parametrize("parts", ["emom", "kemom", "emo", "memo", "fkb", "fbm", "fkemom"])
def test_final_measurements_and_needless_first_resets_leave_no_hole_in_the_pattern(parts, step_count):
    options = {"observables": ["Z0", "Z1", "X3", "Z7"], "seed": 3, "progress": False}
    found = bondchain.run(monitored(parts, step_count), 16, every_layers=2, **options).series.values
    wanted = bondchain.run(monitored(parts + "|", step_count), 16, at_barriers=True, **options).series.values
    np.testing.assert_allclose(found[1:step_count], wanted[: step_count - 1], atol=1e-9)


@pytest.mark.parametrize("is_reset_and_prepared", [False, True])
def test_resets_that_neither_end_of_the_circuit_has_could_be_in_either_step(is_reset_and_prepared):
    circuit = QuantumCircuit(8, 8)
    if is_reset_and_prepared:
        circuit.reset(range(8)), circuit.x(1)
    circuit.compose(monitored("kbf", 3), inplace=True)
    del circuit.data[-1]
    assert "could end one step or begin the next" in refusal(circuit, every_layers=2)


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_under_a_ramp_a_measurement_does_not_pass_for_the_reset_after_it():
    """The first reset is left out, as its qubit is still 0."""

    def ramp(has_barriers):
        circuit = QuantumCircuit(8, 1)
        for number in range(4):
            circuit.measure(1, 0), circuit.reset(1), circuit.ry(0.5 + number / 10, range(8))
            circuit.rxx(0.9, *zip(*EVEN, *ODD, strict=True))
            circuit.barrier() if has_barriers else None
        return circuit

    measured_again = ramp(False)
    measured_again.measure(1, 0)
    assert "could end one step or begin the next" in refusal(measured_again, every_layers=2)
    options = {"observables": ["Z1"], "seed": 3, "progress": False}
    found = bondchain.run(ramp(False), 16, every_layers=2, **options).series.values
    wanted = bondchain.run(ramp(True), 16, at_barriers=True, **options).series.values
    np.testing.assert_allclose(found[1:4], wanted[:3], atol=1e-9)


def joined(angles, has_gaps=False, has_cx=False):
    """Steps of second order, one for each row of angles by bond. Neighbouring half steps are one layer."""
    if has_gaps:
        angles = angles * (np.arange(7) != np.arange(len(angles))[:, None] * 3 % 7)
    halves = np.pad(angles, [(1, 1), (0, 0)]) / 2
    layers = [each for pair in zip(halves[:-1] + halves[1:], [*angles, None], strict=True) for each in pair]
    return brickwork(layers[:-1], has_cx)


def brickwork(layers, has_cx=False):
    circuit = QuantumCircuit(8)
    circuit.ry(0.7, range(8))
    for number, angles in enumerate(layers):
        for left, right in ODD if number % 2 else EVEN:
            if has_cx:
                circuit.cx(left, right), circuit.rz(angles[left], right), circuit.cx(left, right)
            elif angles[left]:
                circuit.rxx(angles[left], left, right)
    return circuit


ANGLES = {
    "by bond": np.outer(np.ones(6), np.linspace(0.3, 0.9, 7)),
    "rising": np.outer(np.linspace(0.1, 0.8, 6), np.ones(7)),
    "falling": np.outer(np.linspace(0.8, 0.1, 6), np.linspace(1, 0.5, 7)),
    "random": np.random.default_rng(0).uniform(-1, 1, (6, 7)),
}


@pytest.mark.parametrize("form", [{}, {"has_gaps": True}, {"has_cx": True}], ids=str)
@pytest.mark.parametrize("name", ANGLES)
def test_joined_half_steps_are_not_taken_for_whole_ones_though_their_angles_change(name, form):
    for options in {"every_layers": 2}, {"may_stop": True}:
        assert "half a step" in refusal(joined(ANGLES[name], **form), **options)


@pytest.mark.parametrize("is_one_gate", [False, True])
def test_half_steps_joined_by_adding_angles_of_gates_that_do_not_commute_are_no_whole_ones(is_one_gate):
    circuit, shares = QuantumCircuit(8), np.linspace(0.1, 0.9, 6)
    angles = np.column_stack([shares, 1 - shares**2])
    halves = np.pad(angles, [(1, 1), (0, 0)]) / 2
    layers = [each for pair in zip(halves[:-1] + halves[1:], [*angles, None], strict=True) for each in pair]
    for number, (first, second) in enumerate(layers[:-1]):
        for pair in ODD if number % 2 else EVEN:
            if is_one_gate:
                circuit.unitary(expm(-1j * SparsePauliOp(["ZZ", "XI"], [first, second]).to_matrix()), pair)
            else:
                circuit.rxx(first, *pair), circuit.rzx(second, *pair)
    assert "half a step" in refusal(circuit, every_layers=2)


@pytest.mark.parametrize("every_layers", [1, 2, 3])
@pytest.mark.parametrize("name", ANGLES)
def test_other_brickwork_with_a_spare_layer_is_read_after_just_the_layers_that_are_named(name, every_layers):
    layers = np.repeat(ANGLES[name], 2, axis=0)[:-1]
    program = compiled(brickwork(layers), every_layers=every_layers)
    counts = range(every_layers, len(layers), every_layers)
    for count, layer in zip(counts, program.header.barrier_layers, strict=True):
        assert_same_state(program, brickwork(layers[:count]), layer)
        assert f"after layer {count} of" in program.header.name_of_layer(layer)


def with_resets(opening, parts, closing, ramp=0):
    """A digit resets that qubit. k: a kick; b: two layers of bonds; h: a gate that prepares a state."""
    circuit = QuantumCircuit(8)
    for at, part in enumerate(opening + parts * 4 + closing):
        if part.isdigit():
            circuit.reset(int(part))
        elif part == "k":
            circuit.ry(0.5 + ramp * at, range(8))
        elif part == "b":
            circuit.rxx(0.9, *zip(*EVEN, *ODD, strict=True))
        else:
            circuit.h(3) if part == "h" else circuit.barrier()
    return circuit


@pytest.mark.parametrize("ramp", [0, 0.01])
@pytest.mark.parametrize(
    "written",
    [("", "0kb", "0"), ("", "25kb", "25"), ("", "25kb", "2"), ("h", "1kb", "1"), ("01234567|", "0kb", "0")],
)
def test_a_reset_that_both_ends_of_the_circuit_have_could_be_in_either_step(written, ramp):
    circuit = with_resets(*written, ramp)
    assert "could end one step or begin the next" in refusal(circuit, every_layers=2)
    assert compiled(circuit).is_dynamic


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize(
    ("opening", "parts", "closing"),
    [("01234567", "kb0", ""), ("0|", "kb0", ""), ("0h", "kb0", ""), ("", "0kb", "1")],
)
def test_a_reset_elsewhere_in_the_opening_leaves_no_doubt(opening, parts, closing):
    options = {"observables": ["Z0", "X3"], "seed": 3, "progress": False}
    found = bondchain.run(with_resets(opening, parts, closing), 16, every_layers=2, **options)
    wanted = bondchain.run(
        with_resets(opening.strip("|"), parts + "|", closing), 16, at_barriers=True, **options
    )
    np.testing.assert_allclose(found.series.values[1:4], wanted.series.values[:3], atol=1e-9)
