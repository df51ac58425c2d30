"""Read a parametrised circuit once, as a shape (shape.py), and find the angles of its points."""

import math
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import Parameter, ParameterExpression, ParameterVector, ParameterVectorElement

from bondchain.circuit import shape
from bondchain.circuit.operations import Gate, Operations, join, place
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers.calls import CallCollector, GateConverter, with_phase_noted
from bondchain.circuit.readers.gates.binding import with_values
from bondchain.circuit.readers.gates.draws import read_with_draws
from bondchain.circuit.readers.gates.formulas import IS_QISKIT_OLD
from bondchain.circuit.readers.gates.kinds import one_thread_at_a_time
from bondchain.circuit.readers.noise_places import with_written_gates
from bondchain.circuit.readers.qasm import source_with_inputs
from bondchain.circuit.readers.qiskit import load_qpy, read_circuit
from bondchain.circuit.refusals import Refusal
from bondchain.circuit.shape import FixedCalls, Shape, SweptCalls
from bondchain.circuit.steps.marks import take_marks
from bondchain.mps.tensor import Array

_NAMES = {gate: name for name, gate in shape.GATES.items()}
_NUMBERED = re.compile(r"(?P<stem>.+)_[0-9]+")
_EXPORTED_ELEMENT = re.compile(r"_(?P<vector>\w+)_(?P<index>0|[1-9][0-9]{0,8})_")


class ReadAtEachPoint(NamedTuple):
    """An OpenQASM 3 file whose gates depend on its inputs otherwise than through formulas in their angles."""

    parameters: Sequence[Parameter]
    circuit_at: Callable[[Array], QuantumCircuit]


@one_thread_at_a_time
def load(data: bytes) -> QuantumCircuit | ReadAtEachPoint:
    if data.startswith(b"QISKIT"):
        return load_qpy(data)
    from bondchain.circuit.readers.qasm3 import statements, syntax, values  # The parser is slow to import.

    source, written_gates = source_with_inputs(data)
    tree = syntax.parse(source)
    carrier = QuantumCircuit(1)  # It puts the inputs in the order that any circuit would.
    for name in syntax.input_names(tree):
        carrier.rz(Parameter(name), 0)
    carrier = _with_vectors(carrier)
    is_in_order = [item.params[0] for item in carrier.data] == list(carrier.parameters)
    if not is_in_order and syntax.is_qiskits_export(tree):
        _check_none_is_renamed(syntax.input_names(tree))
    with suppress(values.NeedsInputs):
        if not IS_QISKIT_OLD:  # It would make -2*x of x - 3/x.
            return _with_vectors(with_written_gates(statements.circuit_of_tree(tree), written_gates))

    def circuit_at(point: Array) -> QuantumCircuit:
        numbers = [float(item.params[0]) for item in bound(carrier, point).data]
        inputs = dict(zip(syntax.input_names(tree), numbers, strict=True))
        return with_written_gates(statements.circuit_of_tree(tree, inputs), written_gates)

    return ReadAtEachPoint(carrier.parameters, circuit_at)


def _check_none_is_renamed(names: Sequence[str]) -> None:
    """Qiskit declares inputs in the circuit's order. It writes `θ₁` as `_θ_`, and `t` as `t_0`.

    The new names may sort otherwise, and nothing tells them from names that the file's author chose.
    """
    stems = {name: numbered["stem"] for name in names if (numbered := _NUMBERED.fullmatch(name))}
    probe = QuantumCircuit(1)
    for stem in dict.fromkeys(stems.values()):
        probe.rz(Parameter(stem), 0)
    free = set(re.findall(r"(?m)^input \S+ (.+);$", qasm3.dumps(probe))).difference(names)
    for name in names:
        if name.startswith("_") or (name in stems and stems[name] not in free):
            raise Refusal(
                f"Qiskit seems to have renamed a parameter to `{name}`, and the inputs are not declared in "
                "the order of their names. So it is unclear which column of values belongs to which.",
                "save the circuit as QPY, or give the parameters plain names that no gate has.",
            )


def _with_vectors(circuit: QuantumCircuit) -> QuantumCircuit:
    """Qiskit exports `v[10]` as `_v_10_`, which by its name would come before `_v_2_`, and before `a`."""
    vectors, elements = dict[str, ParameterVector](), {}
    for parameter in circuit.parameters:
        if exported := _EXPORTED_ELEMENT.fullmatch(parameter.name):
            vector = vectors.setdefault(exported["vector"], ParameterVector(exported["vector"]))
            elements[parameter] = ParameterVectorElement(vector, int(exported["index"]))
    return with_values(circuit, elements) if elements else circuit


@one_thread_at_a_time
def bound(circuit: QuantumCircuit | ReadAtEachPoint, values: Array) -> QuantumCircuit:
    """The circuit at one point, whose values are in the order of `circuit.parameters`."""
    check_count(circuit, len(values))
    if isinstance(circuit, ReadAtEachPoint):
        return circuit.circuit_at(values)
    at_point = with_values(circuit, values)
    at_point.name = circuit.name
    return at_point


def check_count(circuit: QuantumCircuit | ReadAtEachPoint, value_count: int) -> None:
    if value_count != len(circuit.parameters):
        names = [parameter.name for parameter in circuit.parameters]
        raise Refusal(
            f"a point has {value_count:,} values, and the circuit has {len(names):,} parameters.",
            f"give one for each, in this order: {', '.join(names[:8])}{', ...' * (len(names) > 8)}.",
        )


@one_thread_at_a_time
def read_sweep(
    circuit: QuantumCircuit | ReadAtEachPoint, values: Array, options: CompileOptions
) -> tuple[Shape, Array] | None:
    """The shape, and angles[point, :] for values[point, :].

    None if there is no shape: the circuit is dynamic or too large, or has a parameter outside a standard
    gate, such as in a definition, which may then depend on it in any way.
    """
    check_count(circuit, values.shape[1])
    if isinstance(circuit, ReadAtEachPoint):
        return None
    if len(values) == 1 or options.noise or len(circuit.data) > shape.MOST_ROWS:
        return None

    def collect(drawn: QuantumCircuit) -> _ShapeCollector:
        calls = _ShapeCollector(GateConverter(options), drawn.num_qubits, options.starts_from_zero)
        calls.add(drawn, range(drawn.num_qubits), range(drawn.num_clbits))
        return calls

    try:
        first = read_circuit(bound(circuit, values[0]), options)
        calls = read_with_draws(circuit, collect)
        groups, constants = calls.groups()
        angles = _angles_at(circuit, calls.expressions, calls.phase_place(), values)
    except Refusal:
        return None  # If it is the circuit's fault, or a point's, compiling that point will say so.
    wiring = with_phase_noted(first.wiring, circuit, options)  # The phase may be 0 at the first point.
    facts = first.qubit_count, wiring, tuple(sorted(first.standard_names))
    are_steps_marked = options.counts_layers and len(
        take_marks(join(first.batches), first.repeats)[1].loop_ends
    )
    loops = tuple(calls.loops) if are_steps_marked else ()
    found = Shape(options, *facts, groups, constants, angles.shape[1], loops, first.synthesis_error)
    return (found, angles) if found.is_sound() else None


class _ShapeCollector(CallCollector):
    """It gathers expressions among the angles, and all calls in one batch."""

    expressions: list[Any]  # The different ones, in the order of a point's angles.

    def angles_of(self, name: str, parameters: Sequence[Any]) -> list[Any]:
        checked = super().angles_of
        return [each if _is_free(each) else checked(name, [each])[0] for each in parameters]

    def flush(self) -> list[Operations]:
        raise Refusal("the circuit is too large for a shape.", "")

    def groups(self) -> tuple[tuple[FixedCalls | SweptCalls, ...], bytes]:
        """The calls of each gate; and the constant angles of the swept ones, as float64."""
        swept = {gate: angles for gate, (_, angles, _) in self._calls.items() if any(map(_is_free, angles))}
        free = {self._key(gate, each): each for gate in swept for each in swept[gate] if _is_free(each)}
        self._places, self.expressions = {key: at for at, key in enumerate(free)}, list(free.values())
        constants = list[float]()

        def place_of(gate: Gate, angle: Any) -> int:
            if _is_free(angle):
                return self._places[self._key(gate, angle)]
            constants.append(angle)
            return len(free) + len(constants) - 1

        groups = list[FixedCalls | SweptCalls]()
        for gate, (positions, angles, qubits) in self._calls.items():
            if gate in swept:
                places = [place_of(gate, angle) for angle in angles]
                groups.append(SweptCalls(_packed(positions), _NAMES[gate], _packed(qubits), _packed(places)))
            else:
                fixed = place(gate, *(np.reshape(each, (len(positions), -1)) for each in (angles, qubits)))
                groups.append(FixedCalls(_packed(positions), _packed(fixed.rows), fixed.matrices.tobytes()))
        return tuple(groups), np.array(constants, "<f8").tobytes()

    def phase_place(self) -> int | None:
        """The place of the circuit's global phase among the expressions. Qiskit binds it modulo 2π."""
        _, phases, _ = self._calls.get(shape.GATES[shape.PHASE], ((), (), ()))
        if any(map(_is_free, phases)) and len(phases) > 1:
            raise Refusal("a block has a global phase too.", "")
        return self._places.get(shape.PHASE)

    @staticmethod
    def _key(gate: Gate, expression: Any) -> Any:
        """Qiskit calls expressions equal that round differently, so only bare parameters are merged."""
        if gate is shape.GATES[shape.PHASE]:
            return shape.PHASE
        return expression if isinstance(expression, Parameter) else id(expression)


def _is_free(angle: Any) -> bool:
    return isinstance(angle, ParameterExpression) and bool(angle.parameters)


def _number(angle: Any) -> float:
    if not (isinstance(angle, float) and math.isfinite(angle)):
        raise Refusal("an angle is not a finite real number.", "")
    return angle


def _packed(integers: Any) -> bytes:
    return np.asarray(integers, "<i4").tobytes()


def _angles_at(
    circuit: QuantumCircuit, expressions: list[Any], phase_place: int | None, values: Array
) -> Array:
    """Qiskit binds all but bare parameters, in a circuit of nothing else, and so rounds as it always does."""
    column_of = {parameter: at for at, parameter in enumerate(circuit.parameters)}
    angles, worked_out = np.empty((len(values), len(expressions))), list[int]()
    carrier = QuantumCircuit(1, global_phase=0 if phase_place is None else expressions[phase_place])
    for at, expression in enumerate(expressions):
        if at != phase_place and isinstance(expression, Parameter):
            angles[:, at] = values[:, column_of[expression]]
        elif at != phase_place:
            carrier.rz(expression, 0)
            worked_out.append(at)
    if carrier.num_parameters:
        own_values = values[:, [column_of[parameter] for parameter in carrier.parameters]]
        for row, point in zip(angles, own_values, strict=True):
            at_point = bound(carrier, point)
            row[worked_out] = [_number(item.params[0]) for item in at_point.data]
            if phase_place is not None:
                row[phase_place] = _number(at_point.global_phase)
    return angles
