"""Targets whose oracle is NumPy and the OpenQASM 3 specification, and never Qiskit's importer or synthesis.

Each case is written together with what it must do. Qubit 0 is least significant in every matrix here.
"""

import math
from random import Random

import numpy as np
import scipy.linalg
from qiskit import QuantumCircuit
from qiskit.circuit import library as gates

from tests.circuit.dynamic.mixtures import trajectory
from tests.circuit.programs import compiled, state_of

HEADER = 'OPENQASM 3.0;\ninclude "stdgates.inc";\n'
COMPARED = "compared"
X, Y, Z = np.array([[0, 1], [1, 0]]), np.array([[0, -1j], [1j, 0]]), np.diag([1, -1])


def on_qubits(matrix: np.ndarray, qubits: list[int], count: int) -> np.ndarray:
    """The same gate as a matrix on `count` qubits."""
    places = np.arange(2**count)
    own = sum((places >> qubit & 1) << at for at, qubit in enumerate(qubits)) + 0 * places
    others = places & ~sum(1 << qubit for qubit in qubits)
    return matrix[np.ix_(own, own)] * (others[:, None] == others)


def controlled(matrix: np.ndarray, count: int = 1, state: int | None = None) -> np.ndarray:
    """The controls come first."""
    chosen = np.diag(np.arange(2**count) == (2**count - 1 if state is None else state))
    return np.kron(matrix, chosen) + np.kron(np.eye(len(matrix)), np.eye(2**count) - chosen)


def raised(matrix: np.ndarray, power: float) -> np.ndarray:
    if isinstance(power, int):
        return np.linalg.matrix_power(matrix, power)
    turn = np.exp(1e-9j)  # An eigenvalue of -1 has the phase +π.
    return scipy.linalg.fractional_matrix_power(matrix / turn, power) * turn**power


def assert_makes(source: QuantumCircuit | str, wanted: np.ndarray) -> None:
    """The whole state, with its phase."""
    found = state_of(compiled(source)).reshape([2] * (len(wanted).bit_length() - 1)).T.ravel()
    error = np.linalg.norm(found - wanted)
    assert error < 1e-8, f"the state is off by {error:.2g} for\n{source}"


def rotation(pauli: np.ndarray, angle: float) -> np.ndarray:
    return math.cos(angle / 2) * np.eye(len(pauli)) - 1j * math.sin(angle / 2) * pauli


def generic_start(count: int) -> tuple[list[float], np.ndarray]:
    """Angles of `ry` for each qubit, and the state that they make."""
    angles, state = [0.7 + 0.4 * qubit for qubit in range(count)], np.ones(1)
    for angle in angles:
        state = np.kron(rotation(Y, angle)[:, 0], state)
    return angles, state


def spin_chain(rng: Random, count: int) -> np.ndarray:
    bond = np.kron(X, X) + np.kron(Y, Y) + rng.choice([0, 0.3, 0.5, 1, 2, 10]) * np.kron(Z, Z)
    return sum(on_qubits(bond, [site, site + 1], count) for site in range(count - 1))


def state_with_tiny_entries(rng: Random, count: int) -> np.ndarray:
    generator, places = np.random.default_rng(rng.randrange(2**32)), np.arange(2**count)
    noise = generator.normal(size=2 ** (count + 1)).view(complex)
    width = len(places) / rng.uniform(8, 64)
    vector = rng.choice(
        [
            lambda: np.linalg.eigh(spin_chain(rng, count))[1][:, 0],
            lambda: np.exp(-(((places - rng.choice(places)) / width) ** 2) / 2 + 0.7j * places),
            lambda: noise * 10 ** generator.uniform(-rng.choice([0, 9, 18, 100]), 0, len(places)),
            lambda: (places == rng.choice(places)) + noise * 10 ** -rng.uniform(4, 17),
        ]
    )()
    return vector / np.linalg.norm(vector)


def unitary_with_tiny_entries(rng: Random, count: int) -> np.ndarray:
    generator, size = np.random.default_rng(rng.randrange(2**32)), 2**count
    noise = generator.normal(size=(size, 2 * size)).view(complex)
    hamiltonian = spin_chain(rng, count) if count > 1 and rng.random() < 0.6 else noise + noise.conj().T
    step = scipy.linalg.expm(-1j * hamiltonian * 10 ** -rng.uniform(*rng.choice([(2, 3), (0, 17)])))
    return step[generator.permutation(size)] if rng.random() < 0.2 else step


def states(seed: int) -> str:
    """A state with tiny entries, prepared in one of the ways that Qiskit offers."""
    rng = Random(seed)
    count, way = rng.randint(2, 6), rng.randrange(6)
    vector, qubits = state_with_tiny_entries(rng, count), rng.sample(range(count + 1), count + 1)
    circuit, preparation = QuantumCircuit(count + 1), gates.StatePreparation(vector)
    wanted = np.kron(vector, [1, 0])  # The first of `qubits` is spare.
    if way == 0:
        circuit.initialize(vector, qubits[1:])
    elif way == 1:
        circuit.append(rng.choice([preparation, gates.Isometry(vector, 0, 0)]), qubits[1:])
    elif way == 2:
        circuit.h(qubits[0])
        circuit.append(preparation.control(1, annotated=True), qubits)
        wanted = (np.kron(vector, [0, 1]) + np.eye(len(wanted))[0]) / math.sqrt(2)
    else:
        circuit.initialize(vector, qubits[1:]) if way == 3 else circuit.append(preparation, qubits[1:])
        undo = preparation.inverse() if way < 5 else preparation.power(-1, annotated=True)
        circuit.append(undo, qubits[1:])
        wanted = np.eye(len(wanted))[0]
    assert_makes(circuit, wanted.reshape([2] * (count + 1)).T.transpose(np.argsort(qubits)).T.ravel())
    return COMPARED


def _with_control(gate, state: int, is_at_once: bool):
    """Qiskit's own synthesis may fail as it builds the gate. A user would then ask for an annotated one."""
    try:
        return gate.control(1, ctrl_state=state, annotated=not is_at_once)
    except ValueError as error:
        if not (is_at_once and "Input matrix is not unitary" in str(error)):
            raise
        return gate.control(1, ctrl_state=state, annotated=True)


def unitaries(seed: int) -> str:
    """A gate that is given by matrices with tiny entries, inside blocks, loops and modifiers."""
    rng = Random(seed)
    count, kind = rng.randint(1, 4), rng.randrange(5)
    matrix = unitary_with_tiny_entries(rng, count)
    gate = gates.UnitaryGate(matrix)
    if kind == 0 and count > 1:
        hamiltonian, time = spin_chain(rng, count), 10 ** -rng.uniform(1, 4)
        gate, matrix = gates.HamiltonianGate(hamiltonian, time), scipy.linalg.expm(-1j * time * hamiltonian)
    elif kind == 1:
        some = [np.linalg.qr(unitary_with_tiny_entries(rng, 1) + X)[0] for _ in range(2)] + [np.eye(2)]
        blocks = [rng.choice(some).astype(complex) for _ in range(2 ** (count - 1))]
        is_simplified = not np.allclose(*some[:2], atol=1e-4)  # Qiskit takes close matrices for equal.
        gate, matrix = gates.UCGate(blocks, mux_simp=is_simplified), scipy.linalg.block_diag(*blocks)
    for depth in range(rng.randint(0, 3)):
        step = rng.choice(["block", "control", "inverse", "power"])
        if step == "block":
            block, order = QuantumCircuit(count, global_phase=0.3), rng.sample(range(count), count)
            block.append(gate, order)
            block.rx(0.4, 0)
            matrix = np.exp(0.3j) * on_qubits(rotation(X, 0.4), [0], count) @ on_qubits(matrix, order, count)
            gate = gates.UnitaryGate(matrix) if gate.name == "annotated" else block.to_gate()
        elif step == "control" and count < 5:
            state, is_at_once = rng.randrange(2), depth < 2 and count < 4 and kind > 1 and rng.random() < 0.5
            gate = _with_control(gate, state, is_at_once)
            matrix, count = controlled(matrix, 1, state), count + 1
        elif step != "control":
            power = -1 if step == "inverse" else rng.choice([-2, 0, 2, 3])
            gate, matrix = gate.power(power, annotated=True), raised(matrix, power)
    (angles, state), circuit = generic_start(count + 1), QuantumCircuit(count + 1)
    for qubit, angle in enumerate(angles):
        circuit.ry(angle, qubit)
    qubits, repeats = rng.sample(range(count + 1), count), rng.randint(1, 2)
    with circuit.for_loop(range(repeats)):
        circuit.append(gate, qubits)
    assert_makes(circuit, raised(on_qubits(matrix, qubits, count + 1), repeats) @ state)
    return COMPARED


def _u(theta: float, phi: float, lam: float) -> np.ndarray:
    return np.diag([1, np.exp(1j * phi)]) @ rotation(Y, theta) @ np.diag([1, np.exp(1j * lam)])


# How each gate is called with the angle {0}, and its matrix for that angle.
_CALLS = {
    "x": lambda _: X,
    "z": lambda _: Z,
    "h": lambda _: (X + Z) / math.sqrt(2),
    "sx": lambda _: np.exp(0.25j * np.pi) * rotation(X, np.pi / 2),
    "t": lambda _: _u(0, 0, np.pi / 4),
    "rx({0})": lambda angle: rotation(X, angle),
    "rz(3 * {0})": lambda angle: rotation(Z, 3 * angle),
    "p({0})": lambda angle: _u(0, 0, angle),
    "U({0}, 0.2, -1)": lambda angle: _u(angle, 0.2, -1),
    "u2({0}, 0.5)": lambda angle: _u(np.pi / 2, angle, 0.5),
    "gphase({0})": lambda angle: np.exp([[1j * angle]]),
    "cx": lambda _: controlled(X),
    "cry({0})": lambda angle: controlled(rotation(Y, angle)),
    "cp({0})": lambda angle: controlled(_u(0, 0, angle)),
    "cu({0}, 0.4, -1.1, 0.7)": lambda angle: controlled(np.exp(0.7j) * _u(angle, 0.4, -1.1)),
    "swap": lambda _: np.eye(4)[[0, 2, 1, 3]],
    "ccx": lambda _: controlled(X, 2),
}


def modified_texts(seed: int) -> str:
    """OpenQASM 3 with nested definitions, loops in them, and modifiers."""
    rng, calls, text = Random(seed), dict(_CALLS), HEADER

    def statement(wires: list[str], angle: str):
        """Its text, and its matrix on all the wires as a function of the angle."""
        while True:
            name = rng.choice(list(calls) if rng.random() < 0.5 else list(calls)[-3:])
            if (count := len(calls[name](0.1)).bit_length() - 1) <= len(wires):
                break
        call, steps = name.format(angle), []
        for _ in range(rng.choice([0, 1, 1, 2, 3])):
            controls, power = rng.randint(1, 2), rng.choice([-2, 0, 2, 3, 70, 0.5, -0.3])
            options = [("inv", 0, lambda each: each.conj().T)]
            options += [(f"pow({power})", 0, lambda each, power=power: raised(each, power))]
            if count + controls <= len(wires):
                options += [(f"ctrl({controls})", controls, lambda each, n=controls: controlled(each, n))]
                options += [("negctrl", 1, lambda each: controlled(each, 1, 0))]
            word, added, step = rng.choice(options)
            call, count, steps = f"{word} @ {call}", count + added, [*steps, step]
        qubits, repeats = rng.sample(range(len(wires)), count), rng.choice([1, 1, 2])
        call += " " + ", ".join(wires[qubit] for qubit in qubits) + ";"

        def matrix_at(value: float) -> np.ndarray:
            matrix = calls[name](value)
            for step in steps:
                matrix = step(matrix)
            return raised(on_qubits(matrix, qubits, len(wires)), repeats)

        return f"for int i in [1:2] {{ {call} }}" if repeats == 2 else call, matrix_at

    for number in range(rng.randint(0, 3)):
        wires = ["a", "b", "c"][: rng.randint(1, 3)]
        body = [statement(wires, "w") for _ in range(rng.randint(1, 3))]
        text += f"gate g{number}(w) {', '.join(wires)} {{ {' '.join(each for each, _ in body)} }}\n"
        calls[f"g{number}({{0}})"] = lambda angle, body=body: np.linalg.multi_dot(
            [np.eye(len(body[0][1](angle))), *(matrix_at(angle) for _, matrix_at in reversed(body))]
        )
    angles, state = generic_start(4)
    text += "qubit[4] q;" + "".join(f"ry({angle}) q[{qubit}];" for qubit, angle in enumerate(angles))
    for _ in range(3):
        angle = rng.choice([rng.uniform(-7, 7), 0.003])
        line, matrix_at = statement([f"q[{qubit}]" for qubit in range(4)], repr(angle))
        text, state = f"{text}\n{line}", matrix_at(angle) @ state
    assert_makes(text, state)
    return COMPARED


def sliced_texts(seed: int) -> str:
    """Slices of slices, with ends that count from either side, or are left out."""
    rng, text, name, qubits = Random(seed), HEADER + "qubit[6] q;", "q", list(range(6))
    for depth in range(rng.randint(1, 3)):
        size = len(qubits)
        first, last = rng.randrange(size), rng.randrange(size)
        step = rng.randint(1, 3) * (1 if last >= first else -1)
        places = [first + step * count for count in range(abs(last - first) // abs(step) + 1)]
        start, stop = (rng.choice([end, end - size]) for end in (first, last))
        index = f"{start}:{stop}" if step == 1 else f"{start}:{step}:{stop}"
        if rng.random() < 0.2:
            index = "{" + ", ".join(str(rng.choice([place, place - size])) for place in places) + "}"
        elif step == 1 and last == size - 1 and rng.random() < 0.5:
            index = f"{start}:"
        text, name, qubits = (
            f"{text} let a{depth} = {name}[{index}];",
            f"a{depth}",
            [qubits[at] for at in places],
        )
    slope = rng.randrange(2)  # With it, the order of the qubits shows too.
    text += f" ry(0.3) {name};" + slope * f" for int i in [0:{len(qubits) - 1}] ry(i) {name}[i];"
    state = np.eye(64)[0]
    for at, qubit in enumerate(qubits):
        state = on_qubits(rotation(Y, 0.3 + slope * at), [qubit], 6) @ state
    assert_makes(text, state)
    return COMPARED


def typed_texts(seed: int) -> str:
    """An expression on integers with widths has one value, whether they are known or measured."""
    rng = Random(seed)
    width, is_measured = rng.randint(2, 4), rng.random() < 0.5
    number, size = rng.randrange(2**width), 2**width

    def unsigned(depth: int) -> tuple[str, int]:
        """Of the type uint[width]."""
        if depth == 0:
            other = rng.randrange(size)
            return rng.choice([(f"uint[{width}](c)", number), (f"uint[{width}]({other})", other)])
        (left, a), (right, b), count = unsigned(depth - 1), unsigned(rng.randrange(depth)), rng.randrange(4)
        options = {f"{left} + {right}": a + b, f"{left} * {right}": a * b, f"{left} ^ {right}": a ^ b}
        options |= {f"~{left}": ~a, f"{left} << {count}": a << count, f"{left} >> {count}": a >> count}
        options |= {} if is_measured else {f"{left} - {right}": a - b}
        text, value = rng.choice(list(options.items()))
        return f"({text})", value % size

    text, value = unsigned(rng.randint(0, 3))
    if rng.random() < 0.5:
        text, value = f"int[{width}]({text})", value - size * (value >= size // 2)
    other, wide = rng.randint(-9, 9), rng.choice(["int[32]", "int[9]", "int"])
    text, value = rng.choice(
        [
            (text, value),
            (f"{text} + k", value + other),
            (f"k * {text}", other * value),
            (f"4 * {text} + 1", 4 * value + 1),
            (f"({text} + k) >> 1", value + other >> 1),
        ]
    )
    bound, name = value + rng.choice([0, 0, 1, -1, size, -size]), rng.choice(["==", "<", ">="])
    start = f'const bit[{width}] c = "{number:0{width}b}";'
    if is_measured:
        flips = "".join(f"x q[{at + 1}];" for at in range(width) if number >> at & 1)
        start = f"bit[{width}] c; {flips} c = measure q[1:{width}];"
    text = f"{HEADER}qubit[5] q; {start} {wide} k = {other}; " + rng.choice(
        [f"if (({text}) {name} {bound}) x q[0];", f"int[16] r = {text}; if (r {name} {bound}) x q[0];"]
    )
    (found,) = trajectory(compiled(text), observables=("Z0",))[0].observables.values()
    assert (found < 0) == {"==": value == bound, "<": value < bound, ">=": value >= bound}[name], text
    return COMPARED


MEANINGS = states, unitaries, modified_texts, sliced_texts, typed_texts
