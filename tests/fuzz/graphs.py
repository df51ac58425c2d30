"""Layers of gates on random graphs, woven wherever that is possible, against Qiskit's state vectors."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import combinations
from pathlib import Path
from random import Random
from unittest.mock import patch

import numpy as np
import rustworkx
from qiskit import QuantumCircuit, transpile
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.quantum_info import Pauli, Statevector, random_unitary

import bondchain
from bondchain.circuit.chain import arranging, weaving
from bondchain.reference.state import load_state
from tests.circuit.programs import compiled, state_of
from tests.mps.oracles import dense

STANDARD_GATES = get_standard_gate_name_mapping()
FAMILIES = [  # The gates on edges, and the kicks between two layers.
    (["rzz"], ["rx"]),  # These two commute, and conserve a parity.
    (["rxx"], ["rz"]),
    (["cz", "cp", "crz", "rzz"], ["u", "h", "rz"]),
    (["cx", "cry", "rzx", "ecr", "ryy", "ch"], ["u", "x", "sx"]),  # Of these only some commute.
    (["xx_plus_yy", "cp", "rzz"], ["rz"]),  # These conserve the number of ones.
    (["haar", "swap", "iswap", "cz"], ["ry"]),
]


@contextmanager
def always_woven() -> Iterator[None]:
    """Also short chains and poor timetables. The search is brief, and so leaves many gaps."""
    rules = {"_is_clearly_better": lambda *_: True, "_has_sparse_layers": lambda *_: True, "FADING": 0}
    effort = {"LEAST_SWEEPS": 0, "MOST_SWEEPS": 12}
    with (
        patch.multiple(arranging, LEAST_WOVEN_SITES=0, LEAST_WOVEN_LOAD=0, **rules),
        patch.multiple(weaving, **effort),
    ):
        yield


def woven_programs(seed: int) -> str:
    """The program's state at each barrier and at the end, with its phase."""
    rng = Random(seed)
    circuit = _layers(rng)
    options = {"keep_barriers": rng.random() < 0.7, "keep_order": rng.random() < 0.2}
    with always_woven(), patch.object(arranging, "TRIAL_ROWS", rng.choice([9, 2**15, 2**15])):
        program = compiled(circuit, **options)
    *at_barriers, last = _states(circuit, "0" * circuit.num_qubits)
    layers = program.header.barrier_layers
    tolerance = 1e-10 + circuit.num_qubits * program.header.symmetry.cleared  # It is by site.
    for layer, state in [*zip(layers, at_barriers, strict=options["keep_barriers"]), (None, last)]:
        np.testing.assert_allclose(state_of(program, layer), state.reverse_qargs().data, atol=tolerance)
    return "compared"


def woven_runs(seed: int) -> str:
    """All that can be read, through the public call. Half the runs go on from the state that they saved."""
    rng = Random(seed)
    circuit = _layers(rng)
    count = circuit.num_qubits
    bits = "".join(rng.choices("01", k=count))
    options = {name: rng.random() < 0.2 for name in ("keep_order", "entropies", "error_bars")}
    with always_woven(), tempfile.TemporaryDirectory() as folder:
        if rng.random() < 0.2:
            cone = {"light_cone": True, "start_bits": bits}
            _check_run(rng, circuit, _states(circuit, bits), options | cone | {"entropies": False})
            return "compared"
        saved, states = Path(folder, "state"), _states(circuit, bits)
        order = _check_run(rng, circuit, states, options | {"start_bits": bits, "save_state": saved})
        found = dense(load_state(saved)).reshape([2] * count).transpose(np.argsort(order or range(count)))
        assert abs(np.vdot(found.ravel(), states[-1].reverse_qargs().data)) > 1 - 1e-9
        if rng.random() < 0.5:
            _check_run(rng, circuit, _states(circuit, states[-1]), options | {"start_state": saved})
    return "compared"


def _check_run(rng: Random, circuit: QuantumCircuit, states: list[Statevector], options: dict) -> tuple:
    """Returns the order of the qubits at the end."""
    count, has_series = circuit.num_qubits, len(states) > 1 and rng.random() < 0.8
    strings = [("".join(rng.choices("XYZ", k=size)), rng.sample(range(count), size)) for size in (1, 2, 3)]
    texts = [" ".join(map("{}{}".format, *string)) for string in strings]
    pair, bits = rng.sample(range(count), 2), "".join(rng.choices("01", k=count))
    table = f"ZX {pair[0]} {pair[1]}"
    if is_whole := "light_cone" not in options:
        options = options | {"shots": 10, "seed": 1, "amplitudes": [bits]}
    options = options | {"correlations": [table], "at_barriers": has_series, "progress": False}
    result = bondchain.run(circuit, 64, texts, **options)

    def check(read, expected) -> None:
        np.testing.assert_allclose(read(result), expected(states[-1]), atol=1e-5)
        if has_series:  # The last barrier ends the circuit.
            np.testing.assert_allclose(read(result.series), list(map(expected, states[:-1])), atol=1e-5)

    def mean(state: Statevector, letters: str, qubits: list[int]) -> float:
        return state.expectation_value(Pauli(letters[::-1]), qubits).real

    check(lambda found: found.values, lambda state: [mean(state, *string) for string in strings])
    check(
        lambda found: np.asarray(found.correlations[table])[..., 0, 1], lambda state: mean(state, "ZX", pair)
    )
    if is_whole:
        check(lambda found: np.abs(found.amplitudes[..., 0]), lambda state: abs(state[int(bits[::-1], 2)]))
        assert np.all(states[-1].probabilities()[result.samples @ 2 ** np.arange(count)] > 1e-12)
    if options["entropies"]:
        check(lambda found: found.entropies, _entropies)
    return result.qubit_order


def _entropies(state: Statevector) -> list[float]:
    cuts = (state.data.reshape(-1, 2**cut) for cut in range(1, state.num_qubits))
    weights = (np.linalg.svd(each, compute_uv=False) ** 2 + 1e-300 for each in cuts)
    return [-each @ np.log2(each) for each in weights]


def _states(circuit: QuantumCircuit, start: str | Statevector) -> list[Statevector]:
    """At each barrier, and at the end."""
    state, states = Statevector.from_label(start[::-1]) if isinstance(start, str) else start, []
    for item in circuit.data:
        if item.name == "barrier":
            states.append(state)
        else:
            state = state.evolve(item.operation, [circuit.find_bit(each).index for each in item.qubits])
    return [each * np.exp(1j * circuit.global_phase) for each in (*states, state)]


def _graph(rng: Random) -> tuple[int, list[list[int]]]:
    """In any numbering, and with its edges in any order. Some qubits may have none."""
    count = rng.randint(4, 9)
    match rng.randrange(4):
        case 0:
            edges = list(rustworkx.generators.cycle_graph(count).edge_list())
        case 1:
            rows = rng.choice([2, 3])
            edges = list(rustworkx.generators.grid_graph(rows, count // rows).edge_list())
        case _:
            pairs = list(combinations(range(count), 2))
            edges = rng.sample(pairs, min(len(pairs), rng.randint(count, 2 * count)))
    labels = rng.sample(range(count), count)
    return count, [rng.sample([labels[a], labels[b]], 2) for a, b in rng.sample(edges, len(edges))]


def _layers(rng: Random) -> QuantumCircuit:
    """Steps that are alike, reversed, shuffled or thinned out. With stray gates, they nearly commute."""
    (count, edges), (pair_gates, kicks) = _graph(rng), rng.choice(FAMILIES)
    circuit, has_barriers = QuantumCircuit(count), rng.random() < 0.8
    stray_share, variety = rng.choice([0, 0, 0.2]), rng.randrange(5)
    same_angle = rng.choice([None, rng.uniform(-3, 3)])

    def add(names: list[str], qubits: list[int], angle: float | None = same_angle) -> None:
        if (name := rng.choice(names)) == "haar":
            circuit.unitary(random_unitary(4, rng.randrange(2**32)), qubits)
            return
        gate, usual = STANDARD_GATES[name], [rng.uniform(-3, 3) for _ in range(8)]
        angles = [angle or rng.choice([*usual, 0, 1e-4, np.pi / 2, np.pi]) for _ in gate.params]
        circuit.append(gate.base_class(*angles), qubits)

    for steps_left in reversed(range(rng.randint(1, 5))):
        for qubit in range(count):
            add(kicks, [qubit])
        for edge in edges if variety else rng.sample(edges, rng.randint(0, len(edges))):
            add(pair_gates, edge)
            if rng.random() < stray_share:
                add(["x", "y", "rz", "rx"], edge[:1], 10.0 ** -rng.randint(0, 15))
        edges = {1: edges[::-1], 2: rng.sample(edges, len(edges))}.get(variety, edges)
        if has_barriers and (not steps_left or rng.random() < 0.7):
            circuit.barrier()
    if rng.random() < 0.3:
        basis = [rng.choice(["cx", "cz", "ecr"]), "rz", "sx", "x"]
        return transpile(circuit, basis_gates=basis, optimization_level=rng.randrange(3), seed_transpiler=1)
    return circuit
