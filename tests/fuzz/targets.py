"""What is fuzzed. Each target makes one case from a seed, and raises if bondchain gets it wrong.

A target returns a word for what happened, so that a run can show how many of its cases compared anything.
"""

import io
import re
from collections.abc import Callable, Iterator
from contextlib import redirect_stderr, suppress
from random import Random

import numpy as np
from qiskit import QuantumCircuit, qasm2, qasm3, qpy
from qiskit.circuit import AnnotatedOperation, Barrier, BoxOp, Delay, ForLoopOp, Gate, Instruction, Measure
from qiskit.circuit.library import StatePreparation
from qiskit.quantum_info import Operator

from bondchain.circuit.readers.gates.kinds import is_from_file
from bondchain.circuit.readers.qiskit import load_qasm
from bondchain.errors import BadInput
from bondchain.mps.dynamic.recipes import Recipe, Staircase
from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.program import Header, Program
from bondchain.mps.site import zero_site
from bondchain.mps.tiles import TilePace, run_to_end
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from tests.circuit.dynamic.mixtures import TooManyTrajectoriesError
from tests.circuit.programs import compiled, compiled_bytes, state_of
from tests.fuzz import circuits, features, texts
from tests.fuzz.aer_noise import noise_as_in_aer
from tests.fuzz.cones import cones
from tests.fuzz.dialects import DIALECTS
from tests.fuzz.fans import fans
from tests.fuzz.graphs import woven_programs, woven_runs
from tests.fuzz.meanings import MEANINGS
from tests.fuzz.physics import matrix_elements, physicists_readings, woven_matrix_elements
from tests.fuzz.series import series, series_in_a_loop
from tests.fuzz.shots import shared_shots
from tests.fuzz.spread import spread_gates
from tests.fuzz.states import held_states
from tests.fuzz.written import WRITTEN
from tests.mps.dynamic import chains
from tests.mps.kernel.test_single_precision import after_truncation, assert_as_good_as_double
from tests.mps.oracles import dense, program_of
from tests.mps.pairs import bits, sites_of, with_spectrum
from tests.mps.symmetries import KINDS, charged_gate, evolved, symmetric_brickwork, symmetric_matrix
from tests.mps.test_gate import SPECTRA, assert_truncated_as_by_svd
from tests.mps.test_update import assert_follows_the_rule
from tests.readout.test_environment import assert_contractions_agree

COMPARED, REFUSED, NO_ANSWER = "compared", "refused", "Qiskit has no answer"
LARGEST_ANGLE = 1e5  # Beyond it, the order in which an angle is rounded shows in the matrix.
MOST_QUBITS = 7

# The unitary of a circuit up to each barrier, and last of the whole circuit.
Answer = list[np.ndarray]


def objects(seed: int) -> str:
    """A QuantumCircuit with misleading names, against its twin."""
    circuit = _ask(lambda: circuits.random_circuit(seed, misleading=True))
    answer = _ask(lambda: _answer(circuits.random_circuit(seed, misleading=False)))
    return _compare(circuit, answer) if circuit is not None and answer else NO_ANSWER


def exports(seed: int) -> str:
    """What Qiskit writes as QPY or OpenQASM, against what Qiskit reads back."""
    form = ["qpy", qasm2, qasm3][seed % 3]

    def write_and_read() -> tuple[bytes, Answer]:
        circuit = circuits.random_circuit(seed, misleading=False, only_gates=form != "qpy" and seed % 4 > 0)
        if form == "qpy":
            misleading = circuits.random_circuit(seed, misleading=True)
            return _as_qpy(misleading), _answer(qpy.load(io.BytesIO(_as_qpy(circuit)))[0])
        text = form.dumps(circuit)
        return text.encode(), _answer(_load(text, 2 if form is qasm2 else 3))

    case = _ask(write_and_read)
    try:
        return _compare(*case) if case else NO_ANSWER
    except BadInput as error:  # These two gates must be refused in QPY, but only where they really are.
        states = list(_states_in(circuits.random_circuit(seed, misleading=False)))
        if "an inverted StatePreparation" in str(error) and any(each._inverse for each in states):
            return REFUSED
        if "Qiskit's choice" in str(error) and states:  # As an object, the same circuit has a meaning.
            return _compare(qpy.load(io.BytesIO(case[0]))[0], case[1])
        raise


def awkward_texts(seed: int) -> str:
    """OpenQASM with misleading names, comments and line endings, against its plain twin."""
    version, plain, awkward = texts.twins(Random(seed), 2 + seed % 2)
    answer = _ask(lambda: _answer(qasm3.loads(plain) if version == 3 else _load(plain, 2)))
    return _compare(awkward.encode(), answer) if answer else NO_ANSWER


def damaged_texts(seed: int) -> str:
    """OpenQASM with a few wrong bytes is refused, or means what it means to Qiskit."""
    rng = Random(seed)
    version, _, text = texts.twins(rng, rng.choice([2, 2, 2, 3]), awkward_names=False)
    data = texts.mutate(rng, text.encode())
    try:
        compiled_bytes(data)
    except BadInput:
        return REFUSED
    if b"\n" not in data:  # Qiskit's OpenQASM 2 loader would take all that follows a comment for part of it.
        data = data.replace(b"\r", b"\n")
    answer = _ask(lambda: _answer(_load(data.decode(), version)))
    return _compare(data, answer) if answer else NO_ANSWER


def damaged_programs(seed: int) -> str:
    """A program with a few wrong bytes is refused, or comes out as it was before."""
    rng = Random(seed)
    program = compiled_bytes("qreg q[5]; h q; cx q[0],q[3]; barrier q; rzz(1) q[1],q[2];", keep_barriers=True)
    try:
        assert compiled_bytes(texts.mutate(rng, program)) == program
    except BadInput:
        return REFUSED
    return COMPARED


def readings(seed: int) -> str:
    """A sweep of a circuit with distant gates, read in many ways at once."""
    features.check_unitary(Random(seed))
    return COMPARED


def trajectories(seed: int) -> str:
    """Every trajectory of a dynamic circuit with noise, against density matrices."""
    try:
        features.check_dynamic(Random(seed))
    except TooManyTrajectoriesError:
        return NO_ANSWER
    return COMPARED


def gates(seed: int) -> str:
    """The kernel on a pair of any shape and spectrum, against an SVD. A few pairs take its largest routes."""
    rng = Random(seed)
    largest = rng.choices([8, 40, 130, 330], [50, 40, 9, 1])[0]
    left, right = (rng.randint(1 + largest // 2 * (largest > 40), largest) for _ in range(2))
    pair = with_spectrum(left, right, rng.choice(list(SPECTRA.values())), is_diagonal=rng.random() < 0.2)
    truncation = Truncation(rng.randint(1, 2 * largest), rng.choice([0, 1e-24, 1e-14, 1e-14, 1e-10, 1e-3]))
    assert_truncated_as_by_svd(*sites_of(pair), np.eye(4), truncation, threads=rng.choice([1, 1, 3]))
    if min(left, right) >= 32:  # Then single precision is tried.
        assert_as_good_as_double(*after_truncation(*sites_of(pair)), rng.randint(1, min(left, right)))
    return COMPARED


def blocks(seed: int) -> str:
    """A pair with a charge and any sectors, against the rule in NumPy, and in either precision on threads."""
    rng = Random(seed)
    largest = rng.choices([3, 12, 50, 130], [40, 40, 16, 4])[0]
    sizes = [rng.randint(1, largest) for _ in range(rng.randint(2, 6))]
    left, right, matrix = charged_gate(sizes, rng.choice([99, len(sizes)]), rng.choice([0.99, 0.97]))
    truncation = Truncation(rng.randint(1, 2 * sum(sizes)), rng.choice([0, 1e-14, 1e-14, 1e-10, 1e-3]))
    assert_follows_the_rule(left, right, matrix, truncation, threads=rng.choice([1, 3]))
    gate = *after_truncation(left, right, matrix), 0, truncation
    assert bits(apply_gate(*gate, threads=1)) == bits(apply_gate(*gate, threads=4))
    truncation = Truncation(rng.choice([truncation.max_bond, 2**20]), threshold=10 ** rng.uniform(-10, -2))
    assert_follows_the_rule(left, right, matrix, truncation)
    gate = left, right, matrix, 0, truncation
    assert bits(apply_gate(*gate, threads=1)) == bits(apply_gate(*gate, threads=4))
    return COMPARED


def tiles(seed: int) -> str:
    """Tiles of any size against one gate at a time."""
    rng = Random(seed)
    kind, count, depth = rng.choice(list(KINDS)), rng.randint(3, 40), rng.randint(1, 12)
    circuit = symmetric_brickwork(kind, count, depth, seed)
    truncation = Truncation(rng.randint(1, 20), rng.choice([0, 1e-14, 1e-3]))
    program, sites = program_of(count, circuit), evolved(kind, count, [], truncation)
    budget_s, *tiles_s = rng.choices([0, 1e-4, 1], k=3)
    sites = run_to_end(program, sites, truncation, TilePace(budget_s, *sorted(tiles_s), 0, 0))
    assert bits(sites) == bits(evolved(kind, count, circuit, truncation))
    return COMPARED


def staircases(seed: int) -> str:
    """An earlier release took steps and draws anywhere. The state is wrong, but the same in any order."""
    rng, generator = Random(seed), np.random.default_rng(seed)
    count, kind = rng.randint(2, 14), rng.choice([None, *KINDS])
    chain = chains.Chain(count)
    channels = chains.MEASURE, chains.RESET, chains.damping(1e-9), chains.damping(0.5)
    for _ in range(rng.randint(1, 40 * count)):
        bond, staircase = rng.randrange(count - 1), rng.choice(list(Staircase))
        if rng.random() < 0.6:
            chain.gate(bond, symmetric_matrix(kind, generator) if kind else chains.haar(generator))
        elif rng.random() < 0.9:
            chain.gate(bond, recipe=Recipe(staircase=staircase))
        else:
            side, bit = rng.choice([chains.on_left, chains.on_right]), rng.choice([0, 2**32 - 1])
            draw = chain.action(side(rng.choice(channels)), bits=(bit,))
            chain.gate(bond, recipe=Recipe((draw,), to_left=(bit,), staircase=staircase))
    program, start_bits = chain.program(), ("01" * count)[:count]
    truncation = Truncation(rng.choice([1, 2, 5, 20, 64]), rng.choice([0, 1e-14, 1e-3]))
    _, expected = run_reference(program, truncation, Request(seed=seed, start_bits=start_bits))
    start = [zero_site(index, start_bits) for index in range(count)]
    found = run_to_end(program.for_trajectory(seed, 0), start, truncation, TilePace(1, 1, 1, 1, 0))
    assert bits(found) == bits(expected)
    return COMPARED


def products(seed: int) -> str:
    """A reading's contractions, with any sectors, blocks and precision, against NumPy."""
    rng = Random(seed)
    most_sectors, largest = rng.choice([(1, 300), (4, 60), (30, 3), (8, 9)])
    bonds = [tuple(rng.randint(1, largest) for _ in range(rng.randint(1, most_sectors))) for _ in range(2)]
    assert_contractions_agree(*bonds, seed, is_single=rng.random() < 0.5, threads=rng.choice([1, 3]))
    return COMPARED


FRONT_END = objects, exports, awkward_texts, damaged_texts, damaged_programs, series, series_in_a_loop
KERNEL = gates, blocks, spread_gates, tiles, staircases, products
ROUTES = woven_programs, woven_runs, woven_matrix_elements, held_states
TARGETS = {
    target.__name__: target
    for target in (
        *FRONT_END,
        *MEANINGS,
        noise_as_in_aer,
        *ROUTES,
        *DIALECTS,
        *WRITTEN,
        shared_shots,
        cones,
        fans,
        readings,
        physicists_readings,
        matrix_elements,
        trajectories,
        *KERNEL,
    )
}


def _compare(source: QuantumCircuit | bytes, answer: Answer) -> str:
    """The whole unitary with its phase, the one at each barrier, and the state that the kernel makes."""
    *at_barriers, whole = answer
    try:
        program, start = compiled(source), {}
        _assert_close(_unitary(program)[:, 0], whole[:, 0])
        if program.header.wiring.needs_zero_start:  # It is right only in that column. Another must be in all.
            start = {"has_start_ones": True}
            _compare_from_zero(source, answer)
        _assert_close(_unitary(compiled(source, **start) if start else program), whole)
        with suppress(BadInput):  # Few random circuits have steps between which they can be read.
            _assert_close(_unitary(compiled(source, every_layers=1, **start)), whole)
        _assert_close(_unitary(compiled(source, every_layers=2**30, **start)), whole)
        with_barriers = compiled(source, keep_barriers=True, **start)
        for layer, expected in zip(with_barriers.header.barrier_layers, at_barriers, strict=True):
            _assert_close(_unitary(with_barriers, layer), expected)
        _, sites = run_reference(program, Truncation(64))
        state = dense(sites).ravel()[_places(program.header.qubit_order, program.header)]
        np.testing.assert_allclose(state, state_of(program), atol=1e-6)
    except Exception as error:
        error.add_note(f"The source: {source!r}" if isinstance(source, bytes) else str(source))
        raise
    return COMPARED


def _compare_from_zero(source: QuantumCircuit | bytes, answer: Answer) -> None:
    """The states at the barriers and at the end, however the reader is asked to keep the steps."""
    with suppress(BadInput):
        _assert_close(_unitary(compiled(source, every_layers=1))[:, 0], answer[-1][:, 0])
    _assert_close(_unitary(compiled(source, every_layers=2**30))[:, 0], answer[-1][:, 0])
    program = compiled(source, keep_barriers=True)
    for layer, expected in zip([*program.header.barrier_layers, np.inf], answer, strict=True):
        _assert_close(_unitary(program, layer)[:, 0], expected[:, 0])


def _assert_close(actual: np.ndarray, expected: np.ndarray) -> None:
    assert actual.shape == expected.shape, "the numbers of qubits differ"
    assert (error := abs(actual - expected).max()) < 1e-6, f"the unitary is off by {error:.2g}"


def _unitary(program: Program, until_layer: float = np.inf) -> np.ndarray:
    product = np.eye(size := 2**program.site_count, dtype=complex)
    for layer, bond, matrix in program.gates():
        if layer < until_layer:
            product = (matrix @ product.reshape(2**bond, 4, -1)).reshape(size, size)
    header = program.header
    return product[np.ix_(_places(header.qubit_order, header), _places(header.start_order, header))]


def _places(order: tuple[int, ...], header: Header) -> np.ndarray:
    """Where each of the user's basis states is among those of a chain in this order."""
    places = np.arange(2**header.site_count)
    return places.reshape([2] * len(order)).transpose(np.argsort(order)).ravel() if order else places


def _ask(question: Callable[[], object]):
    """Qiskit's answer, or None. It may raise anything, down to Rust panics, which are not Exceptions."""
    try:
        with redirect_stderr(io.StringIO()):
            return question()
    except KeyboardInterrupt:
        raise
    except BaseException:
        return None


def _states_in(circuit: QuantumCircuit) -> Iterator[StatePreparation]:
    def of(operation) -> Iterator[StatePreparation]:
        if isinstance(operation, StatePreparation):
            yield operation
            return
        for base in filter(None, (getattr(operation, name, None) for name in ("base_op", "base_gate"))):
            yield from of(base)
        for body in [*getattr(operation, "blocks", ()), getattr(operation, "_definition", None)]:
            yield from _states_in(body) if body is not None else ()

    for item in circuit.data:
        yield from of(item.operation)


def _as_qpy(circuit: QuantumCircuit) -> bytes:
    qpy.dump(circuit, file := io.BytesIO())
    return file.getvalue()


def _load(text: str, version: int) -> QuantumCircuit:
    """Through our wrapper, which repairs how Qiskit binds names. `awkward_texts` checks those repairs."""
    return load_qasm(text, version, set(re.findall(r"\bgate\s+(\w+)", re.sub("//.*", " ", text))))


def _answer(circuit: QuantumCircuit) -> Answer:
    assert 2 <= circuit.num_qubits <= MOST_QUBITS
    product, answer = Operator(np.eye(2**circuit.num_qubits)), []
    for operation, qubits in _flatten(circuit, list(range(circuit.num_qubits))):
        if operation is None:
            answer.append(product.reverse_qargs().data)
        else:
            product = product.compose(operation, qubits) if qubits else product * operation.data.item()
    assert np.isfinite(product.data).all()
    return [*answer, product.reverse_qargs().data]


def _flatten(circuit: QuantumCircuit, wires: list[int]) -> Iterator[tuple[Operator | None, list[int]]]:
    """Each gate's matrix and qubits, with None for a barrier."""
    assert abs(circuit.global_phase) < LARGEST_ANGLE
    yield Operator(np.array([[np.exp(1j * float(circuit.global_phase))]])), []
    for item in circuit.data:
        operation, qubits = item.operation, [wires[circuit.find_bit(bit).index] for bit in item.qubits]
        is_block = type(operation) in (Gate, Instruction) or is_from_file(operation)
        if isinstance(operation, Barrier):
            yield None, qubits
        elif isinstance(operation, BoxOp | ForLoopOp):
            for _ in operation.params[0] if isinstance(operation, ForLoopOp) else [0]:
                yield from _flatten(operation.blocks[0], qubits)
        elif isinstance(operation, Measure | Delay):
            continue
        elif is_block:
            yield from _flatten(operation.definition, qubits)
        else:
            if not isinstance(operation, AnnotatedOperation):
                assert all(
                    abs(angle) < LARGEST_ANGLE for angle in operation.params if isinstance(angle, float)
                )
            yield Operator(operation), qubits
