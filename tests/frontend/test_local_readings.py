"""Local readings beside every other feature, against a state vector and against the reference's bits."""

import warnings
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import SparsePauliOp, Statevector, entropy, partial_trace

import bondchain
from benchmarks.calibration.search import try_trap
from bondchain.primitives import Estimator
from bondchain.results.past import WAS_READ_LOCALLY

pytestmark = pytest.mark.filterwarnings("ignore")

QUBITS, STEPS = 9, 4
SYMMETRIES = "none", "parity", "count", "count along X"
FEATURES = (
    "routed",
    "series",
    "ladder",
    "entropies",
    "densities",
    "light cone",
    "start",
    "after",
    "list",
    "sweep",
)
ANGLE = Parameter("angle")


def run(*arguments, **options):
    return bondchain.run(*arguments, progress=False, **options)


def steps_of(rng, symmetry, is_routed, qubit_count=QUBITS, step_count=STEPS):
    """The first prepares the state. The last has a parameter."""
    steps = [QuantumCircuit(qubit_count) for _ in range(step_count + 1)]
    steps[0].x(range(0, qubit_count, 2))
    for step in steps[1:]:
        pairs = [(left, left + 1) for left in (*range(0, qubit_count - 1, 2), *range(1, qubit_count - 1, 2))]
        for pair in pairs + [(1, qubit_count - 2)] * is_routed:
            step.append(XXPlusYYGate(*rng.uniform(0.3, 1.5, 2)), pair)
            step.rzz(rng.uniform(0, 1), *pair)
            if symmetry in ("none", "parity"):
                step.rxx(rng.uniform(0, 1), *pair)
            if symmetry == "none":
                step.ry(rng.uniform(0, 1), pair[0])
    steps[-1].rzz(ANGLE, 3, 4)
    steps[-1].append(XXPlusYYGate(0.7), (4, 5))
    if symmetry == "count along X":
        (turn := QuantumCircuit(qubit_count)).h(range(qubit_count))
        steps = [steps[0].compose(turn), *(turn.compose(step).compose(turn) for step in steps[1:])]
    return steps


def joined(steps, angle=None):
    circuit = QuantumCircuit(steps[0].num_qubits)
    for step in steps:
        circuit.compose(step, inplace=True)
        circuit.barrier()
    return circuit if angle is None or not circuit.parameters else circuit.assign_parameters([angle])


def strings_of(rng, qubit_count=QUBITS):
    def string(first):
        qubits = {first, *rng.integers(first, min(qubit_count, first + 4), rng.integers(3)).tolist()}
        return " ".join(f"{rng.choice([*'XYZ'])}{qubit}" for qubit in sorted(qubits))

    singles = [f"{letter}{qubit}" for letter in "XZ" for qubit in range(qubit_count)]
    return list(dict.fromkeys([*singles, *map(string, range(qubit_count)), "X4 X5", "Z3 Z4"]))


def exact_mean(state, string):
    letters, qubits = zip(*((word[0], int(word[1:])) for word in string.split()), strict=True)
    operator = SparsePauliOp.from_sparse_list([("".join(letters), qubits, 1)], state.num_qubits)
    return state.expectation_value(operator).real


def drawn_case(seed):
    """A symmetry and some features that can go together."""
    rng = np.random.default_rng(seed)
    features = {feature for feature in FEATURES if rng.random() < 0.5}
    rivals = [
        ("light cone", "entropies"),
        ("light cone", "after"),
        ("light cone", "start"),
        ("start", "after"),
    ]
    for pair in [*rivals, ("list", "sweep"), ("after", "list"), ("after", "sweep")]:
        if features.issuperset(pair):
            features.remove(pair[rng.integers(2)])
    return rng, SYMMETRIES[seed % len(SYMMETRIES)], features


def results_of(rng, symmetry, features, caps, **where):
    """The steps, and the result of each circuit with its angle."""
    steps, strings = steps_of(rng, symmetry, "routed" in features), strings_of(rng)
    options = {"at_barriers": "series" in features, "light_cone": "light cone" in features, "cutoff": 1e-24}
    options |= {
        "entropies": "entropies" in features,
        "density_matrices": [(5, 3)] * ("densities" in features),
    }
    options |= where
    caps, own_steps = caps if "ladder" in features else caps[-1], steps
    if features & {"start", "after"}:
        earlier, own_steps = run(joined(steps[:2]), caps, strings, keep_state=True, **options), steps[2:]
        assert earlier.reading == "local"
        options |= {"after": earlier} if "after" in features else {"start_state": earlier.state}
    if "sweep" in features:
        results = run(joined(own_steps), caps, strings, parameters=[[0.2], [0.9]], **options).members
    elif "list" in features:
        results = run([joined(own_steps, 0.2), joined(own_steps, 0.9)], caps, strings, **options).members
    else:
        results = [run(joined(own_steps, 0.2), caps, strings, **options)]
    return steps, list(zip(results, (0.2, 0.9), strict=False))


@pytest.mark.parametrize("seed", range(48))
def test_with_nothing_truncated_local_values_are_those_of_the_state_vector(seed):
    rng, symmetry, features = drawn_case(seed)
    steps, results = results_of(rng, symmetry, features, (16, 32))
    for result, angle in results:
        assert result.reading == "local"
        states = [Statevector(joined(steps[:count], angle)) for count in range(1, len(steps) + 1)]
        expected = {string: exact_mean(states[-1], string) for string in result.observables}
        assert result.observables == pytest.approx(expected, abs=1e-10)
        for string, values in result.series.observables.items() if "series" in features else ():
            later = states[2:] if "start" in features else states[1:]
            assert values[-len(later) :] == pytest.approx([exact_mean(s, string) for s in later], abs=1e-10)
        if "entropies" in features:
            cuts = (partial_trace(states[-1], [*range(bond + 1)]) for bond in range(QUBITS - 1))
            assert list(result.entropies) == pytest.approx(list(map(entropy, cuts)), abs=1e-9)
        if "densities" in features:
            density = partial_trace(states[-1], sorted(set(range(QUBITS)) - {3, 5})).reverse_qargs()
            np.testing.assert_allclose(result.density_matrices[5, 3], density.data, atol=1e-10)


@pytest.mark.parametrize("seed", range(48, 72))
def test_truncated_values_keep_within_their_bars_and_add_up_to_a_conserved_count(seed):
    rng, symmetry, features = drawn_case(seed)
    steps, results = results_of(
        rng, symmetry, features | {"ladder"}, (6, 12), threshold=1e-2 * (seed % 3 == 0)
    )
    for result, angle in results:
        state = Statevector(joined(steps, angle))
        errors = abs(result.values - [exact_mean(state, string) for string in result.observables])
        assert {rung.reading for rung in result.ladder} == {"local"} and errors.max() > 1e-7
        assert not (errors > result.errors).any()
        if result.symmetry.name == "U(1)" and "light cone" not in features:
            letter = "X" if symmetry == "count along X" else "Z"
            assert sum(result.observables[f"{letter}{at}"] for at in range(QUBITS)) == pytest.approx(
                -1, abs=1e-9
            )


@pytest.mark.parametrize(("seed", "nodes"), [(72, 3), (73, 2), (74, 4), (75, 3)])
def test_a_cluster_reads_the_bits_of_one_process(seed, nodes):
    alone, spread = (
        results_of(rng, symmetry, features | {"series"}, (3, 6), **where)[1]
        for where in ({}, {"nodes": nodes, "threads": 2})
        for rng, symmetry, features in [drawn_case(seed)]
    )
    for (one, _), (other, _) in zip(alone, spread, strict=True):
        assert (one.reading, one.plain_series, one.error_bars) == (
            "local",
            other.plain_series,
            other.error_bars,
        )


@pytest.mark.parametrize("longer", [[], ["Z2 Z4"], ["X9 X10", "Z2 Z4"]])
def test_a_long_series_in_changing_bases_has_the_same_bits_on_a_cluster(longer):
    """Its sites go through several pages of the program while the loop keeps their old values."""
    rng = np.random.default_rng(0)
    circuit, strings = joined(steps_of(rng, "count along X", False, 20, 150), 0.2), strings_of(rng, 20)
    options = {
        "max_bond": 8,
        "observables": [each for each in strings if " " not in each] + longer,
    }
    alone, spread = (run(circuit, at_barriers=True, **options, **where) for where in ({}, {"nodes": 2}))
    assert alone.reading == "local" and alone.final_axes and alone.plain_series == spread.plain_series


def test_qubits_that_are_routed_far_apart_are_traversed():
    circuit = QuantumCircuit(24)
    for left, right in pairwise([*range(0, 24, 2), *range(1, 24, 2)]):
        circuit.rxx(0.4, left, right)
    assert run(circuit, 8, "Z2 Z4").reading == "local"
    assert run(circuit, 8, ["Z2 Z4", "Z2 Z3"]).reading == "traversed"


@pytest.mark.parametrize("where", [{}, {"nodes": 2}], ids=["here", "on a cluster"])
def test_a_traversed_series_goes_on_by_traversal(where):
    steps = steps_of(np.random.default_rng(0), "none", False)
    whole = run(joined(steps, 0.2), 4, at_barriers=True, exact_readout=True)
    earlier = run(joined(steps[:3]), 4, at_barriers=True, shots=1, keep_state=True)
    later = run(joined(steps[3:], 0.2), after=earlier, shots=0, **where)
    assert later.reading == earlier.reading == "traversed"
    np.testing.assert_allclose(later.series.values, whole.series.values, atol=1e-9)


def test_a_local_series_says_so_if_later_requests_need_a_traversal():
    steps = steps_of(np.random.default_rng(0), "none", False)
    earlier = run(joined(steps[:3]), 4, at_barriers=True, keep_state=True)
    later = run(joined(steps[3:], 0.2), after=earlier, shots=1)
    assert later.reading == "traversed" and any(WAS_READ_LOCALLY in each for each in later.warnings)


@pytest.mark.parametrize("where", [{}, {"nodes": 2}], ids=["here", "on a cluster"])
def test_a_state_that_has_had_warm_gates_is_traversed_ever_after(where):
    steps = steps_of(np.random.default_rng(0), "none", False)
    state = run(joined(steps[:3]), 4, keep_state=True).state
    warm = bondchain.State(
        [replace(s, earlier_warm_gates=float(s.index == 4)) for s in state.sites], state.label
    )
    assert run(steps[3], 4, start_state=state, **where).reading == "local"
    result = run(steps[3], 4, start_state=warm, keep_state=True, **where)
    members = run([steps[3], steps[2]], 4, start_state=result.state, **where).members
    assert {each.reading for each in (result, *members)} == {"traversed"}


def test_the_estimator_gives_the_energy_of_the_truncated_state():
    circuit = joined(steps_of(np.random.default_rng(0), "none", False), 0.2)
    energy = SparsePauliOp.from_sparse_list([("ZZ", [at, at + 1], 1) for at in range(QUBITS - 1)], QUBITS)
    with warnings.catch_warnings(action="ignore"):
        (found,) = Estimator(max_bond=4).run([(circuit, energy)]).result()
    local, exact = (run(circuit, 4, energy, exact_readout=is_exact).values[0] for is_exact in (False, True))
    assert found.data.evs == pytest.approx(exact, abs=1e-9) and abs(local - exact) > 1e-4


@pytest.mark.parametrize("seed", range(4))
def test_bars_hold_where_weak_gates_hand_on_the_loss_of_an_imported_cats_branch(seed):
    finding = try_trap("imported_cats", seed)
    assert len(finding.errors) > 30 and not finding.is_fooled
