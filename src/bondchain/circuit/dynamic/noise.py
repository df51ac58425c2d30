"""Noise models, in the JSON of Aer's `NoiseModel.to_dict(serializable=True)`. Aer itself is not needed.

An error there is a list of small circuits, each with a probability. Here it becomes a *channel*. If its
Kraus operators are multiples of unitaries, that is a *mixture*, whose outcome does not depend on the state
and so needs no staircase. The operators are kept: others could make the same mixed state, but not the same
trajectories. Only a channel with too many gets others. Where `must_keep` is true, that is refused instead.
"""

import decimal
import json
import math
from collections.abc import Sequence
from functools import lru_cache
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
import numpy as np
from msgspec import Meta, Struct

from bondchain.circuit import library
from bondchain.circuit.dynamic.events import RESET, mirrored, on_left
from bondchain.circuit.operations import adjoint, are_unitary, multiply
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.refusals import Refusal
from bondchain.mps.dynamic.recipes import MAX_OUTCOMES
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import UNMEASURED
from bondchain.system.strict_json import decode_strictly

TOLERANCE = 1e-6  # By which probabilities may miss a sum of 1.
NEGLIGIBLE = 1e-15  # An outcome with less weight is left out.
NOT_GATES = frozenset({"measure", "reset", "delay"})  # A model may have errors for these too.
FIX_OF_MODELS = "give an Aer NoiseModel, or the JSON of its to_dict(serializable=True)."
_PAULIS = np.array([np.eye(2), [[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])
PAULI_PAIRS = np.array([np.kron(left, right) for left in _PAULIS for right in _PAULIS])

Weight = Annotated[float, Meta(ge=0)]
Qubits = tuple[Annotated[int, Meta(ge=0)], ...]


# A field that is misspelt must not be passed over: without `gate_qubits`, an error holds on all qubits.
class _Instruction(Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    qubits: Qubits
    params: list[float | str | list[list[float | tuple[float, float]]]] = []
    label: str | None = None  # It changes nothing, and nor does an error's id.


class _Error(Struct, frozen=True, forbid_unknown_fields=True):
    type: Literal["qerror", "plerror", "roerror"]  # A quantum, a Pauli-Lindblad or a readout error.
    id: str | None = None
    operations: list[str] = []
    gate_qubits: list[Qubits] = []  # If there are none, it holds on all qubits.
    instructions: list[list[_Instruction]] = []
    probabilities: list[Weight | list[Weight]] = []
    rates: list[Weight] = []


class _Model(Struct, frozen=True):
    errors: list[_Error]
    # Aer's are code, so they cannot be sent. They act on delays. Its own JSON does not say if there were any.
    has_noise_passes: bool | None = None
    basis_gates: list[str] | None = None  # Aer leaves them out too. Only a transpiler needs them.

    @property
    def may_relax_in_delays(self) -> bool:
        """A model from a backend gets its pass together with relaxation in the errors of named qubits."""
        if self.has_noise_passes is not None:
            return self.has_noise_passes
        circuits = (circuit for error in self.errors if error.gate_qubits for circuit in error.instructions)
        return any(each.name in ("reset", "kraus") for circuit in circuits for each in circuit)


class Channel(NamedTuple):
    matrices: Array  # [outcome, 4, 4], as in events.py.
    chances: tuple[float, ...] = ()  # If the matrices are unitary. Otherwise they are Kraus operators.
    seats: Qubits = ()  # Which of its error's qubits it acts on, if that has more than two.


Readout = tuple[tuple[float, ...], ...]  # For each true value, the chances to record 0 and 1.


def as_json(source: Any) -> str:
    """From a noise model or an error of Aer's, or from the dictionary of one."""

    def plain(value: Any) -> Any:
        return [value.real, value.imag] if isinstance(value, complex) else value.tolist()

    fields = source if isinstance(source, dict) else source.to_dict()
    if hasattr(source, "_custom_noise_passes"):
        fields["has_noise_passes"] = bool(source._custom_noise_passes)
    return json.dumps(fields, default=plain, separators=(",", ":"))


class NoiseModel:
    """Which channels follow which operation. An error on named qubits replaces that on all."""

    def __init__(self, text: str, must_keep: bool = False) -> None:
        self._must_keep = must_keep
        model = _decode(text or '{"errors": []}', _Model)
        self.has_noise_passes = model.may_relax_in_delays
        self._errors: dict[tuple[str, Qubits], _Error] = {}
        self._readouts: dict[Qubits, Readout] = {}
        for error in model.errors:
            for qubits in error.gate_qubits or [()]:
                self._add(error, qubits)
        self.names = {name for name, _ in self._errors}
        self.is_empty, self.has_gate_errors = not model.errors, not self.names <= NOT_GATES
        self.only_misreads = bool(self._readouts) and not (self.names or self.has_noise_passes)
        self.basis_gates = model.basis_gates
        self._channels: dict[tuple[int, int], list[Channel]] = {}

    def _add(self, error: _Error, qubits: Qubits) -> None:
        """Aer's own JSON has one error for each place, so another has been added by hand."""
        if error.type == "roerror":
            if len(qubits) > 1:
                raise _not_on_one_qubit()
            if qubits in self._readouts:
                raise _given_twice("the readout", qubits)
            self._readouts[qubits] = readout_of(error.probabilities)
            return
        if not error.operations:
            raise Refusal("an error of the noise model names no operation.", "list them in its `operations`.")
        for name in error.operations:
            if self._errors.setdefault((name, qubits), error) is not error:
                raise _given_twice(f"`{name[:60]}`", qubits)

    def channels(self, name: str, qubits: Qubits) -> list[Channel]:
        if (error := self._errors.get((name, qubits)) or self._errors.get((name, ()))) is None:
            return []
        if (key := (id(error), len(qubits))) not in self._channels:
            try:
                self._channels[key] = _channels(error, len(qubits), self._must_keep)
            except Refusal as refusal:
                raise Refusal(f"in the noise of `{name}`, {refusal.problem}", refusal.fix) from None
        return self._channels[key]

    def readout(self, qubit: int) -> Readout | None:
        return self._readouts.get((qubit,)) or self._readouts.get(())

    def readout_errors(self, measured_qubits: Sequence[int]) -> tuple[tuple[float, float], ...]:
        """As in `Wiring`. Empty if none of these qubits has one."""
        found = [None if qubit == UNMEASURED else self.readout(qubit) for qubit in measured_qubits]
        return tuple((each[0][1], each[1][0]) if each else (0.0, 0.0) for each in found) if any(found) else ()


@lru_cache(maxsize=2)
def read_model(text: str, must_keep: bool = False) -> NoiseModel:
    """The circuits of a list share one model, and working out a device's channels takes seconds."""
    return NoiseModel(text, must_keep)


def model_of(options: CompileOptions) -> NoiseModel:
    return read_model(options.noise, bool(options.reads_entanglement))


def may_draw_noise(options: CompileOptions) -> bool:
    """Readout errors alone leave a circuit unitary: they change only the bits that its samples give."""
    return bool(options.noise) and not model_of(options).only_misreads


def channels_of_error(error: Any, qubit_count: int, must_keep: bool = False) -> list[Channel]:
    """Of one of Aer's errors that was appended to a circuit."""
    return _channels(_decode(as_json(error), _Error), qubit_count, must_keep)


def channels_of_kraus(
    operators: Sequence[Array], qubit_count: int, are_arbitrary: bool = False
) -> list[Channel]:
    """In Qiskit's order of qubits. `are_arbitrary`: Aer has chosen them, in place of those of an error."""
    _check_width(qubit_count)
    on_pair = _on_pair(np.array(operators, complex), tuple(range(qubit_count)))
    return _simplest(on_pair, must_keep=True, are_arbitrary=are_arbitrary)


def readout_of(rows: Sequence[Any]) -> Readout:
    if [np.shape(row) for row in rows] != [(2,), (2,)]:
        raise _not_on_one_qubit()
    return tuple(_normalised(row) for row in rows)


def _not_on_one_qubit() -> Refusal:
    return Refusal("a readout error is not on one qubit.", "give each qubit a readout error of its own.")


def _given_twice(what: str, qubits: Qubits) -> Refusal:
    place = f"the qubits {list(qubits[:8])}" if qubits else "all qubits"
    fix = "add both to an Aer NoiseModel, which composes quantum errors, or keep one."
    return Refusal(f"the noise model has two errors for {what} on {place}.", fix)


def _decode(text: str, kind: type[Any]) -> Any:
    try:
        return decode_strictly(text, type=kind)
    except (msgspec.MsgspecError, UnicodeError) as error:
        raise Refusal(f"the noise model cannot be read: {str(error)[:300]}.", FIX_OF_MODELS) from None


def _check_width(qubit_count: int) -> None:
    if not 0 < qubit_count <= 2:
        raise Refusal(
            f"a channel acts on {qubit_count} qubits.",
            "transpile the circuit to gates on one and two qubits, and give those the noise.",
        )


def _normalised(chances: Sequence[Any]) -> tuple[float, ...]:
    are_chances = all(isinstance(chance, float | int) and 0 <= chance <= 1 + TOLERANCE for chance in chances)
    if not (are_chances and abs((total := math.fsum(chances)) - 1) <= TOLERANCE):
        raise Refusal("the probabilities of an error do not add up to 1.", FIX_OF_MODELS)
    return tuple(float(chance / total) for chance in chances)


def _channels(error: _Error, qubit_count: int, must_keep: bool) -> list[Channel]:
    if error.type == "plerror" and qubit_count > 2 and len(error.rates) == len(error.instructions):
        return _sparse_channels(error, qubit_count)
    _check_width(qubit_count)
    terms = [_operators(circuit, qubit_count, must_keep) for circuit in error.instructions]
    if len(terms) != len(error.rates if error.type == "plerror" else error.probabilities):
        raise Refusal("an error does not have one probability for each of its circuits.", FIX_OF_MODELS)
    if error.type != "plerror":
        return _mixed(terms, _normalised(error.probabilities), must_keep)
    flips = [_chance_of_a_flip(rate) for rate in error.rates]  # Each term happens or not by itself.
    each = (
        _mixed([PAULI_PAIRS[:1], term], (1 - p, p), must_keep) for term, p in zip(terms, flips, strict=True)
    )
    return [channel for channels in each for channel in channels]


def _sparse_channels(error: _Error, qubit_count: int) -> list[Channel]:
    """A Pauli-Lindblad error on a whole layer. Its generators commute, so each pair's are one mixture."""
    chances: dict[Qubits, Array] = {}  # Of each of PAULI_PAIRS.
    for circuit, rate in zip(error.instructions, error.rates, strict=True):
        if not (letters := _generator(circuit, qubit_count)) or not rate:
            continue
        # Up to a phase, the product of two of PAULI_PAIRS is the one whose number is the XOR of theirs.
        seats, flip = tuple(sorted(letters)), _chance_of_a_flip(rate)
        number = 4 * letters[seats[0]] + (letters[seats[1]] if seats[1:] else 0)
        before = chances.get(seats, np.eye(16)[0])
        chances[seats] = (1 - flip) * before + flip * before[np.arange(16) ^ number]
    as_brickwork = sorted(chances, key=lambda seats: (len(seats), seats[0] % 2, seats))
    return [_mixture(PAULI_PAIRS, chances[seats])[0]._replace(seats=seats) for seats in as_brickwork]


def _generator(circuit: list[_Instruction], qubit_count: int) -> dict[int, int]:
    """On some qubits, 1, 2 or 3 for X, Y or Z."""
    match circuit:
        case [_Instruction("pauli", qubits, [str(label)])] if sorted(qubits) == list(range(qubit_count)):
            label = label.lstrip("+-i")
        case _:
            label = ""
    if len(label) != qubit_count or label.strip("IXYZ"):
        raise Refusal(f"a generator is no Pauli string of {qubit_count} qubits.", FIX_OF_MODELS)
    found = {
        qubit: "IXYZ".index(each) for qubit, each in zip(qubits, label[::-1], strict=True) if each != "I"
    }
    if len(found) > 2:
        raise Refusal(
            f"a generator of a Pauli-Lindblad error acts on {len(found)} qubits.",
            "keep those on one and two qubits, or put this one on two of them between two rows of `cx`.",
        )
    return found


def _chance_of_a_flip(rate: float) -> float:
    """In decimals, because the C library's exponential rounds by the processor."""
    with decimal.localcontext(decimal.Context(prec=40, traps=[])):
        return float((1 - (-2 * decimal.Decimal.from_float(rate)).exp()) / 2)


def _mixed(terms: list[Array], chances: Sequence[float], must_keep: bool) -> list[Channel]:
    """Each term has the Kraus operators of one circuit."""
    matrices = np.concatenate(terms)
    if len(terms) == len(matrices) <= MAX_OUTCOMES and are_unitary(matrices):
        return _mixture(matrices, np.array(chances))
    scales = np.sqrt(np.repeat(chances, [len(term) for term in terms]))
    return _simplest(matrices * scales[:, None, None], must_keep)


def _mixture(unitaries: Array, chances: Array) -> list[Channel]:
    unitaries, chances = unitaries[chances > NEGLIGIBLE], chances[chances > NEGLIGIBLE]
    return [Channel(unitaries, _normalised(chances.tolist()) if len(chances) > 1 else ())]


def _simplest(operators: Array, must_keep: bool, are_arbitrary: bool = False) -> list[Channel]:
    """The channel with these Kraus operators: as a mixture, if they show one."""
    if not abs(multiply(adjoint(operators), operators).sum(axis=0) - np.eye(4)).max() <= TOLERANCE:
        raise Refusal("the Kraus operators of a channel do not keep the norm.", "check that sum K†K = 1.")
    operators = _fewest(operators, must_keep)
    weights = np.sum(operators.real**2 + operators.imag**2, axis=(1, 2)) / 4
    operators, weights = operators[weights > NEGLIGIBLE], weights[weights > NEGLIGIBLE]
    if are_unitary(unitaries := operators * (1 / np.sqrt(weights))[:, None, None], 1e-12):
        return _mixture(unitaries, weights)
    process = _gram(np.sum(operators[:, None] * PAULI_PAIRS.conj(), axis=(2, 3)) / 4)
    is_pauli_channel = abs(process - np.diag(process.diagonal())).max() < 1e-14
    if is_pauli_channel and (are_arbitrary or are_unitary(unitaries, TOLERANCE)):
        return _mixture(PAULI_PAIRS, process.diagonal().real)
    return [Channel(operators)]


def _gram(vectors: Array) -> Array:
    """The sum of v v† over the rows, with the same bits on every processor."""
    return np.asarray(library.times(vectors[:, :, None], vectors[:, None, :].conj()).sum(axis=0))


def _fewest(operators: Array, must_keep: bool) -> Array:
    """Operators that are multiples of each other leave the same state, so they can be one outcome."""
    if len(operators) <= len(PAULI_PAIRS):  # So few are not worth the search.
        return operators
    entries = operators.reshape(-1, 16)
    squares = entries.real**2 + entries.imag**2
    weights, firsts, totals = squares.sum(axis=1), dict[bytes, int](), np.zeros(len(entries))
    for number in np.flatnonzero(weights > NEGLIGIBLE).tolist():
        ray = _gram(entries[None, number]) * (1 / weights[number])  # It is the same for every multiple.
        totals[firsts.setdefault((ray.round(12) + 0).tobytes(), number)] += weights[number]
    if len(kept := list(firsts.values())) > MAX_OUTCOMES:
        if must_keep:
            raise Refusal(
                f"an error has over {MAX_OUTCOMES} different Kraus operators, so we can keep only the mixed "
                "state that they make. Entropies and spectra also depend on the operators themselves.",
                "use fewer operators, append the parts of a composed error one by one, or read only means.",
            )
        return _sixteen_others(operators)
    return np.asarray(operators[kept] * np.sqrt(totals[kept] / weights[kept])[:, None, None])


def _sixteen_others(operators: Array) -> Array:
    """For the same mixed state, by Cholesky's method, which keeps exact zeros."""
    choi, found = _gram(operators.reshape(-1, 16)), list[Array]()
    while len(found) < 16 and (weights := choi.diagonal().real).max() > NEGLIGIBLE:
        found.append(choi[:, weights.argmax()] * (1 / math.sqrt(weights.max())))
        choi = choi - _gram(found[-1][None])
    return np.reshape(found, (-1, 4, 4))


def _operators(circuit: list[_Instruction], qubit_count: int, must_keep: bool) -> Array:
    operators = PAULI_PAIRS[:1]
    for instruction in circuit:
        qubits = instruction.qubits
        if not qubits or len(set(qubits)) < len(qubits) or max(qubits) >= qubit_count:
            raise Refusal(f"an error does not fit on {qubit_count} qubits.", "give it the size of its gate.")
        later = _fewest(_on_pair(_matrices(instruction), qubits), must_keep)
        operators = _fewest(multiply(later[:, None], operators[None]).reshape(-1, 4, 4), must_keep)
    return operators


def _on_pair(matrices: Array, qubits: Qubits) -> Array:
    """From Qiskit's order, in which the first qubit is the least significant."""
    is_sound = matrices.shape[1:] == (2 ** len(qubits),) * 2 and 0 < len(matrices) <= MAX_OUTCOMES
    if not (is_sound and np.all(abs(matrices) <= 1 + TOLERANCE)):
        raise Refusal("the matrices of a channel have the wrong shape or size.", FIX_OF_MODELS)
    return mirrored(on_left(matrices)) if qubits[-1] == 1 else on_left(matrices)


def _matrices(instruction: _Instruction) -> Array:
    """Its Kraus operators, in Qiskit's order."""
    name, gate = instruction.name, library.GATES.get(instruction.name)
    params: list[Any] = instruction.params
    try:
        if name == "reset":
            return RESET
        if name in ("kraus", "unitary"):
            entries = np.array(params, float)
            return entries.view(complex)[..., 0] if entries.shape[3:] == (2,) else entries.astype(complex)
        if name == "pauli" and len(params[0]) <= 2:
            letters = [_PAULIS["IXYZ".index(letter)] for letter in params[0]]
            return (np.kron(*letters) if len(letters) == 2 else letters[0])[None]
        if gate and gate.angle_count == len(params):
            matrices = gate.unfold(np.array([params], float)).matrices
            return mirrored(matrices) if gate.qubit_count == 2 else matrices[:, :2, :2]
    except (TypeError, ValueError, LookupError):
        pass
    raise Refusal(f"an error's `{name[:60]}` cannot be read.", "write the error with Kraus operators.")
