"""Read a parametrised circuit at one point: each gate's matrix, and how that changes with the parameters."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from qiskit import QiskitError, QuantumCircuit
from qiskit import circuit as qk
from qiskit.circuit import Parameter, ParameterExpression

from bondchain.circuit import library, refusals
from bondchain.circuit.operations import NO_MATRICES, NONE, Gate, Operations, place, weave
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers.calls import CallCollector, GateConverter, wiring_of
from bondchain.circuit.readers.gates.draws import read_with_draws
from bondchain.circuit.readers.gates.duals import real
from bondchain.circuit.readers.gates.formulas import as_dual
from bondchain.circuit.readers.gates.free_modifiers import opened
from bondchain.circuit.readers.gates.kinds import one_thread_at_a_time
from bondchain.circuit.readers.gates.modifiers import flattened
from bondchain.circuit.readers.gates.shared import with_own_parameters
from bondchain.circuit.readers.sweep import check_count
from bondchain.circuit.refusals import NotUnitary, Refusal
from bondchain.mps.tensor import Array
from bondchain.mps.wiring import Wiring

NOT_UNITARY_FIX = "take it out, or find slopes by shifts, with `parameters` of bondchain.run."
# A standard gate's entries are waves of half an angle and of a whole one. So these shifts give exact slopes.
_SHIFTS = np.pi / 2 * np.array([1, -1, 3, -3])
_OF_SHIFTS = (np.sqrt(2) + np.array([1, 1, -1, -1])) / np.sqrt(32) * [1, -1, -1, 1]


class SlopedCircuit(NamedTuple):
    """A *turn* is one parameter's part in one angle of one gate."""

    operations: Operations  # Without global phases, which no value depends on.
    rows: Array  # For each turn: its gate,
    columns: Array  # its parameter's place in `circuit.parameters`,
    slopes: Array  # and the slope of the gate's matrix.
    wiring: Wiring


@one_thread_at_a_time
def read_slopes(circuit: QuantumCircuit, values: Array, options: CompileOptions) -> SlopedCircuit:
    refusals.check_qubit_count(circuit.num_qubits)
    check_count(circuit, len(values))

    def collect(drawn: QuantumCircuit) -> _SlopeCollector:
        calls = _SlopeCollector(GateConverter(options), drawn.num_qubits, options.starts_from_zero)
        calls.add(with_own_parameters(drawn), range(drawn.num_qubits), range(drawn.num_clbits))
        return calls

    try:
        calls = read_with_draws(circuit, collect)
    except NotUnitary:
        problem = (
            "a gradient needs a unitary circuit, and this one measures, resets or has noise before its end."
        )
        raise Refusal(problem, NOT_UNITARY_FIX) from None
    point = _Binding(dict(zip(circuit.parameters, values.tolist(), strict=True)))
    return SlopedCircuit(*calls.at(point), wiring_of(circuit, calls, options))


class _Binding:
    def __init__(self, values: dict[Parameter, float]) -> None:
        self._values, self._columns = values, {parameter: at for at, parameter in enumerate(values)}

    def angle(self, given: Any) -> tuple[float, list[tuple[int, float]]]:
        """Its value, and its slope by each parameter that it has."""
        if not _is_free(given):
            return given, []
        if isinstance(given, Parameter) and given in self._values:
            return self._values[given], [(self._columns[given], 1.0)]
        if foreign := [each.name for each in given.parameters if each not in self._values]:
            raise refusals.unbound("a definition", sorted(foreign))
        own = {each: self._values[each] for each in given.parameters}
        try:
            found = as_dual(given, own)
            slopes = [(self._columns[each], real(slope)) for each, slope in found.slopes.items()]
            return float(found), sorted(slopes)
        except (ArithmeticError, TypeError, ValueError, RuntimeError):
            problem = f"the angle `{str(given)[:60]}` has no finite real value and slope at this point."
            raise Refusal(
                problem, "choose another point, or give the angle a parameter of its own."
            ) from None


class _SlopeCollector(CallCollector):
    """It keeps expressions among the angles, and opens every other gate that has a parameter."""

    def angles_of(self, name: str, parameters: Sequence[Any]) -> list[Any]:
        checked = super().angles_of
        return [each if _is_free(each) else checked(name, [each])[0] for each in parameters]

    def _add_item(
        self, item: qk.CircuitInstruction, qubits: list[int], bit_of: Mapping[qk.Clbit, int], repeats: int
    ) -> None:
        if (
            self._converter.from_library(item)
            or item.is_control_flow()
            or not any(map(_is_free, [*item.params, *getattr(flattened(item.operation)[0], "params", ())]))
        ):
            super()._add_item(item, qubits, bit_of, repeats)
        else:
            self.add(_opened(item.operation), qubits, [bit_of[bit] for bit in item.clbits], repeats)

    def _as_gate(self, convert: Callable[..., Gate], *arguments: Any) -> Gate | None:
        """The body of a loop may have parameters too."""
        return None if getattr(arguments[0], "parameters", None) else super()._as_gate(convert, *arguments)

    def flush(self) -> list[Operations]:
        """All calls stay in one batch."""
        return []

    def at(self, point: _Binding) -> tuple[Operations, Array, Array, Array]:
        self._calls.pop(library.GLOBAL_PHASE, None)
        placed, positions, columns, slopes = [], list[int](), list[int](), [NO_MATRICES]
        for gate, (calls, given, qubits) in self._calls.items():
            found = list(map(point.angle, given))
            angles = np.reshape([value for value, _ in found], (len(calls), -1))
            placed.append((np.array(calls), place(gate, angles, np.reshape(qubits, (len(calls), -1)))))
            if turns := [
                (*divmod(at, gate.angle_count), *each) for at, (_, own) in enumerate(found) for each in own
            ]:
                which, slots, own_columns, factors = map(list, zip(*turns, strict=True))
                shifted = angles[which] + _SHIFTS[:, None, None] * np.eye(gate.angle_count)[slots]
                matrices = gate.unfold(shifted.reshape(-1, gate.angle_count)).matrices.reshape(4, -1, 4, 4)
                slopes.append(np.tensordot(_OF_SHIFTS, matrices, 1) * np.reshape(factors, (-1, 1, 1)))
                positions += [calls[each] for each in which]
                columns += own_columns
        whole, ends = weave(placed, self._call_count)
        is_gate = whole.rows[:, 0] != NONE
        rows = np.cumsum(is_gate)[ends[positions] - 1] - 1
        return (
            Operations(whole.rows[is_gate], whole.matrices),
            rows,
            np.array(columns, int),
            np.concatenate(slopes),
        )


def _opened(operation: Any) -> QuantumCircuit:
    try:
        return opened(operation)
    except (Refusal, QiskitError, TypeError, ValueError):
        gate, _ = flattened(operation)
        problem = f"`{gate.name}` has a parameter, and no definition that says how it depends on that."
        raise Refusal(problem, "write it in standard gates.") from None


def _is_free(angle: Any) -> bool:
    return isinstance(angle, ParameterExpression) and bool(angle.parameters)
