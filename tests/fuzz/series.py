"""Trotter circuits as people write them, read by layers. The oracle is a state vector after each step."""

from random import Random

import numpy as np
from qiskit import QuantumCircuit, qasm3, transpile

from bondchain.errors import BadInput
from tests.circuit.programs import compiled, state_of

X, Y, Z = np.array([[0, 1], [1, 0]]), np.array([[0, -1j], [1j, 0]]), np.diag([1, -1])
GENERATORS = {"rx": X, "ry": Y, "rz": Z, "rxx": np.kron(X, X), "ryy": np.kron(Y, Y), "rzz": np.kron(Z, Z)}
FIXED = {"h": (X + Z) / np.sqrt(2), "x": X, "cx": np.eye(4)[[0, 1, 3, 2]]}

Call = tuple[str, float | None, tuple[int, ...]]
Layer = list[tuple[int, int]]


def chain(count: int) -> list[Layer]:
    return [[(left, left + 1) for left in range(first, count - 1, 2)] for first in (0, 1)]


def grid(rows: int, columns: int) -> list[Layer]:
    along = [
        [(r * columns + a, r * columns + b) for r in range(rows) for a, b in ps] for ps in chain(columns)
    ]
    across = [
        [(a * columns + c, b * columns + c) for a, b in ps for c in range(columns)] for ps in chain(rows)
    ]
    return [layer for layer in along + across if layer]


def lattice(random: Random) -> tuple[int, list[Layer]]:
    """The number of qubits, and the layers of a step of first order."""
    count = random.choice([3, 3, 4, 5, 6, 7, 8])
    match random.choice(["chain", "chain", "ring", "sweep", "ladder", "grid"]):
        case "chain":
            return count, chain(count)[:: random.choice([1, 1, -1])]
        case "ring":
            even, odd = chain(count := count + count % 2)
            return count, [even, [*odd, (count - 1, 0)]]
        case "sweep":
            return count, [[(left, left + 1)] for left in range(count - 1)]
        case "ladder":
            return 2 * (rungs := random.randint(3, 4)), grid(rungs, 2)
        case _:
            return 9, grid(3, 3)


def layer_calls(layer: Layer, angle: float, style: str) -> list[Call]:
    if style == "term by term":
        return [(name, angle, pair) for name in ("rxx", "ryy", "rzz") for pair in layer]
    if style == "by hand":
        return [
            call
            for a, b in layer
            for call in (("cx", None, (a, b)), ("rz", angle, (b,)), ("cx", None, (a, b)))
        ]
    return [(name, angle, pair) for pair in layer for name in style.split()]


def evolved(state: np.ndarray, calls: list[Call]) -> np.ndarray:
    for name, angle, qubits in calls:
        size = len(qubits)
        matrix = FIXED.get(name)
        if angle is not None:
            matrix = np.cos(angle / 2) * np.eye(2**size) - 1j * np.sin(angle / 2) * GENERATORS[name]
        turned = np.tensordot(matrix.reshape([2] * 2 * size), state, (range(size, 2 * size), qubits))
        state = np.moveaxis(turned, range(size), qubits)
    return state


def series_in_a_loop(seed: int) -> str:
    """The same with equal steps in a `for` loop, whose passes the compiler need not guess."""
    return series(seed, is_looped=True)


def series(seed: int, is_looped: bool = False) -> str:
    """Each point of a series, and each place where a run may stop, is the end of the right step."""
    random = Random(seed)
    count, layers = lattice(random)
    weights = [1.0] * len(layers)
    if random.random() < 0.4:  # Second order.
        layers, weights = (
            [*layers, *layers[-2::-1]],
            [*[0.5] * (len(layers) - 1), 1, *[0.5] * (len(layers) - 1)],
        )
    style = random.choice(["rzz", "rxx", "rxx ryy rzz", "term by term", "by hand"])
    kicks = random.choice(["", "", "before", "after", "before after"])
    ramp, step_count = random.choice([0, 0, 0.07]), random.randint(2, 7)
    ramp *= not is_looped

    def on_all(name: str, angle: float | None = None) -> list[Call]:
        return [(name, angle, (qubit,)) for qubit in range(count)]

    def step(number: int) -> list[Call]:
        angle = 0.45 + ramp * number
        bonds = [
            call
            for each in zip(layers, weights, strict=True)
            for call in layer_calls(each[0], angle * each[1], style)
        ]
        return on_all("rx", angle) * ("before" in kicks) + bonds + on_all("rx", angle) * ("after" in kicks)

    opening = random.choice([[], on_all("h"), on_all("x")[::2], on_all("ry", 0.8)])
    closing = random.choice([[], [], on_all("h"), on_all("h")[:1]])
    if is_entangled := ramp == 0 and step_count > 2 and random.random() < 0.15:
        opening = [*on_all("ry", 1.1), *(("cx", None, pair) for pair in random.choice(layers))]
    has_barriers, is_transpiled = random.random() < 0.3, random.random() < 0.3

    circuit, state = QuantumCircuit(count), np.eye(1, 2**count).reshape([2] * count)
    ends = []  # The states after the opening, and after each step.
    for number, calls in enumerate([opening, *map(step, range(step_count)), closing]):
        part = QuantumCircuit(count)
        for name, angle, qubits in calls:
            getattr(part, name)(*([] if angle is None else [angle]), *qubits)
        if has_barriers and calls is not closing:
            part.barrier()
        if not (is_looped and 1 <= number <= step_count):
            circuit.compose(part, inplace=True)
        elif number == 1:
            circuit.for_loop(range(step_count), None, part, range(count), [])
        ends.append((state := evolved(state, calls)).ravel())
    if is_transpiled:
        basis = random.choice(
            [
                ["cz", "rz", "sx", "x"],
                ["cx", "u"],
                ["cz", "h", "rx", "rz"],
                ["rzz", "rxx", "ryy", "rx", "rz", "h", "x"],
            ]
        )
        basis, level = basis + ["for_loop"] * is_looped, random.randrange(4)
        circuit = transpile(circuit, basis_gates=basis, optimization_level=level, seed_transpiler=seed)

    spacing = random.choice([1, 1, 2, None])  # In steps. With none, the run may stop early.
    try:
        source = qasm3.dumps(circuit) if is_looped and seed % 2 else circuit
        program = compiled(source, every_layers=spacing and spacing * len(layers), may_stop=not spacing)
    except BadInput:
        looks_transpiled = count <= 4 or len(layers[0]) == 1  # So few gates may have only one order.
        is_unclear = (looks_transpiled or (ramp and kicks)) and not (has_barriers or is_looped)
        assert is_transpiled or is_entangled or is_unclear, "an ordinary circuit was refused"
        return "refused"
    points = [state_of(program, layer) for layer in program.header.barrier_layers]
    overlaps = np.reshape(points, (-1, 2**count)).conj() @ np.transpose(ends)
    # The phase counts too, unless Qiskit's transpiler has moved it, or its export has dropped it.
    overlaps = abs(overlaps) if is_transpiled or source is not circuit else overlaps.real
    assert np.all(overlaps.max(axis=1) > 1 - 1e-7), "a point is not the end of a step"
    if spacing and not (is_transpiled or is_entangled):  # Those two have other layers than the steps.
        wanted = range(spacing, step_count, spacing)
        assert len(points) == len(wanted) and np.all(overlaps[range(len(wanted)), wanted] > 1 - 1e-9)
    return "compared"
