"""The gates that an operation stands for.

Qiskit defines a gate that is *given by numbers*, such as a unitary or a state, by a numerical synthesis that
often makes quite another gate. So such a gate is synthesised here from its own numbers. Where they fix only a
part of it, Qiskit's choice of the rest is kept if its synthesis proves right on that part. In a file such a
gate is refused: see choices.py.
"""

import copy
import re
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from itertools import chain, islice
from typing import Any

import numpy as np
from qiskit import QuantumCircuit
from qiskit import circuit as qk
from qiskit.circuit import library as gates
from qiskit.quantum_info import SparseObservable, SparsePauliOp
from qiskit.synthesis import LieTrotter, SuzukiTrotter, synth_permutation_basic

from bondchain.circuit import qiskit_private as private
from bondchain.circuit import refusals
from bondchain.circuit.readers.gates import algebra, choices, deviations, kinds, modifiers, synthesis
from bondchain.circuit.readers.gates.binding import with_values
from bondchain.circuit.readers.gates.draws import copy_with_same_draw
from bondchain.circuit.readers.gates.kinds import SynthesisedGate, circuit_of, guarded
from bondchain.circuit.readers.gates.shared import blocks_of
from bondchain.circuit.readers.gates.synthesis import Factor
from bondchain.circuit.refusals import NotUnitary, Refusal
from bondchain.mps.tensor import Array

MOST_CHECKED_QUBITS = 12  # To check a synthesis of Qiskit's takes 2^n gates on 2^n amplitudes.
_MOST_REBUILDS = 16  # There are so many ways to add five controls in steps.
_GIVEN_BY_NUMBERS = (
    gates.UnitaryGate,
    gates.HamiltonianGate,
    gates.StatePreparation,
    gates.Isometry,
    gates.UCGate,
)
_REVERSALS = re.compile(r"(?:_reverse)+$")
_PAULI_ROTATION = getattr(gates, "PauliProductRotationGate", None)  # An older Qiskit has none.
# By how the name of one of Aer's instructions begins: what does the same here. The first that fits counts.
_IN_PLACE_OF_AERS = {
    "save_expval": "give `observables` to bondchain.run (--observe), or use the Estimator. To read them at "
    "several places, put barriers there and give `at_barriers` (--at-barriers)",
    "save_amplitudes": "give `amplitudes` to bondchain.run (--amplitude)",
    "save_probabilities": "measure, with `shots`, or ask bondchain.run for `density_matrices`",
    "save_density_matrix": "give `density_matrices` to bondchain.run",
    "save_statevector": "give `amplitudes` to bondchain.run, or `keep_state=True` and take `result.state`",
    "save_": "give `keep_state=True` to bondchain.run and take `result.state` (--save-state). "
    "Only states are simulated, and no operators",
    "set_statevector": "begin with `initialize`, or give `start_state` to bondchain.run",
    "set_matrix_product_state": "give that state as `start_state` to bondchain.run",
    "set_": "begin with gates that prepare the state, or give a pure one as `start_state` to bondchain.run",
}


def definition_of(operation: Any, keeps_parts: bool = False) -> QuantumCircuit:
    """For `keeps_parts`, see `modifiers.Opener`."""
    body = guarded(
        lambda: _definition(operation, keeps_parts), f"check the parameters of `{operation.name}`."
    )
    if body.num_qubits > operation.num_qubits or body.num_clbits > operation.num_clbits:
        raise Refusal(
            f"the definition of `{operation.name}` has more qubits or bits than it has itself.",
            "correct the definition. If the gate is from Qiskit's library, install a newer Qiskit.",
        )
    return _as_wide_as(operation, body)


def _as_wide_as(operation: Any, body: QuantumCircuit) -> QuantumCircuit:
    """A definition that is narrower than its gate leaves the last qubits alone."""
    if body.num_qubits >= operation.num_qubits:
        return body
    wide = body.copy_empty_like()
    wide.add_bits([qk.Qubit() for _ in range(operation.num_qubits - body.num_qubits)])
    for item in body.data:
        private.append(wide, item)
    return wide


def parts_of(circuit: QuantumCircuit, wires: Sequence[int]) -> Iterator[tuple[Any, list[int]]]:
    """The gates of a block that has to be one gate, and their wires. Its phase is a gate on no qubit."""
    if phase := circuit.global_phase:
        is_free = getattr(phase, "parameters", None)  # Only a gradient leaves any without a value.
        yield gates.GlobalPhaseGate(phase if is_free else kinds.angles("global phase", [phase])[0]), []
    wire_of = dict(zip(circuit.qubits, wires, strict=True))
    for item in circuit.data:
        qubits = [wire_of[qubit] for qubit in item.qubits]
        match operation := item.operation:
            case qk.Barrier() | qk.Delay():
                pass
            case qk.BoxOp():
                yield from parts_of(blocks_of(operation)[0], qubits)
            case qk.ForLoopOp():
                (values, variable, _), (body,) = operation.params, blocks_of(operation)
                refusals.check_gate_count(len(values) * max(1, len(body.data)))
                for value in values:
                    is_used = isinstance(variable, qk.Parameter)
                    yield from parts_of(with_values(body, {variable: value}) if is_used else body, qubits)
            case _ if item.clbits or isinstance(operation, qk.Reset | qk.Store | qk.ControlFlowOp):
                raise NotUnitary(operation.name)
            case _:
                yield operation, qubits


def matrix_of(operation: Any) -> Array:
    """As Qiskit writes it, with the first qubit least significant."""
    if _is_a_matrix(operation):
        return kinds.orthonormal(kinds.own_matrix(operation), operation.name)
    return applied_to(operation, np.eye(2**operation.num_qubits, dtype=complex))


def applied_to(operation: Any, states: Array) -> Array:
    """To one state, or to each column of a matrix, in Qiskit's order."""
    return synthesis.applied(_factors(operation, _backwards(operation.num_qubits)), states)


def qubits_taken_for_zero(operation: Any) -> range | None:
    """Those of a state or an isometry, less any ancillas, which are left alone. None if it has none."""
    if is_reversed(operation):
        return None
    if type(operation) is gates.Isometry:
        count, inputs = (size.bit_length() - 1 for size in np.shape(operation.params[0]))
        return range(inputs, count) or None
    is_state = (
        type(operation) is gates.StatePreparation
        and has_vector(operation)
        and not private.is_inverted(operation)
    )
    return range(operation.num_qubits) if is_state else None


def own_isometry(operation: Any) -> list[Factor]:
    """Of a state or an isometry. It is Qiskit's gate only where the qubits after its input are in |0>."""
    columns = _columns(operation)
    count, inputs = (size.bit_length() - 1 for size in columns.shape)
    qubits = [*_backwards(inputs), *_backwards(count)[: count - inputs]]
    if count == inputs:
        return synthesis.of_unitary(columns, qubits)
    states = columns.reshape(-1, 2**inputs, 2**inputs).T.reshape(
        2**inputs, -1
    )  # With the input's qubits first.
    return synthesis.of_states(states, qubits)


def _definition(operation: Any, keeps_parts: bool) -> QuantumCircuit:
    count, kind = operation.num_qubits, type(operation)
    if isinstance(operation, qk.AnnotatedOperation):
        opener = modifiers.Opener(
            lambda gate, wires: parts_of(definition_of(gate), wires), matrix_of, keeps_parts
        )
        return circuit_of(modifiers.applied(operation, opener))
    if kind is gates.Initialize and has_vector(operation):
        circuit = QuantumCircuit(count)
        circuit.reset(range(count))
        state = own_isometry(operation)
        circuit.append(SynthesisedGate(count, state), range(count), copy=False)
        return circuit
    is_integer = kind is gates.StatePreparation and isinstance(private.given_state(operation), int)
    if is_integer and private.given_state(operation) != int(operation.params[0].real):
        problem = "Qiskit keeps only the first 53 bits of an integer that stands for a state."
        raise Refusal(problem, 'give the state by a label, such as "1000".')
    if count == 0 and _is_a_matrix(operation):  # Its synthesis would be the same gate again.
        return QuantumCircuit(0, global_phase=algebra.angles(matrix_of(operation)).item())
    if (factors := _synthesis_of(operation)) is not None:
        return circuit_of(SynthesisedGate(count, factors))
    if kind in (qk.ControlledGate, gates.MCMTGate) and (circuit := _controlled_anew(operation)) is not None:
        return circuit
    if kind is gates.DiagonalGate:
        return _diagonal(operation)
    if isinstance(operation, gates.PermutationGate):
        return synth_permutation_basic(operation.pattern)
    if _turns_about_identity(operation):
        (angle,) = kinds.angles(operation.name, operation.params)
        return QuantumCircuit(count, global_phase=-angle / 2)  # Qiskit's definition is the identity.
    if (definition := _by_qiskit(operation)) is not None and _fits_users_matrix(definition, operation):
        _check_is_no_blind_inverse(operation, definition)
        return definition
    if hasattr(operation, "__array__") or kinds.has_users_matrix(operation):
        return circuit_of(gates.UnitaryGate(kinds.own_matrix(operation), check_input=False))
    if fix := next(
        (own for start, own in _IN_PLACE_OF_AERS.items() if operation.name.startswith(start)), None
    ):
        raise Refusal(
            f"`{operation.name}` is an instruction to Aer, and no gate.", f"take it out, and {fix}."
        )
    raise Refusal(f"`{operation.name}` has no definition.", "define it in terms of other gates.")


def _by_qiskit(operation: Any) -> QuantumCircuit | None:
    """An operation remembers its definition even if its parameters are changed later, so a copy is asked."""
    instruction = operation.to_instruction() if hasattr(operation, "to_instruction") else operation
    own = copy_with_same_draw(instruction)
    # Of these gates the matrix counts, and `reverse_ops` changes only their remembered definitions.
    if type(own) is _PAULI_ROTATION:
        own = gates.PauliProductRotationGate(own.pauli(), *own.params)
    elif kinds.is_standard(own) and hasattr(own, "__array__") and own.mutable:
        private.keep_definition(own, None)
    elif type(own) is gates.PauliEvolutionGate and type(own.synthesis) in (LieTrotter, SuzukiTrotter):
        is_list = isinstance(own.operator, list)
        own.operator = list(map(_sparse, own.operator)) if is_list else _sparse(own.operator)
    return getattr(own, "definition", None)


def _sparse(operator: Any) -> Any:
    """The same terms. To list those of a `SparsePauliOp`, Qiskit would write out each one's identities."""
    if type(operator) is not SparsePauliOp or operator.paulis.phase.any():
        return operator
    x, z = operator.paulis.x, operator.paulis.z
    terms, qubits = np.divmod(np.flatnonzero(x | z), operator.num_qubits)
    letters = SparseObservable.BitTerm.X * x[terms, qubits] + SparseObservable.BitTerm.Z * z[terms, qubits]
    ends = np.searchsorted(terms, np.arange(len(x) + 1)).astype(np.uintp)
    parts = operator.coeffs.astype(complex), letters.astype(np.uint8), qubits.astype(np.uint32), ends
    return SparseObservable.from_raw_parts(operator.num_qubits, *parts)


def _turns_about_identity(operation: Any) -> bool:
    return type(operation) is _PAULI_ROTATION and not any(operation.pauli().x | operation.pauli().z)


def _fits_users_matrix(definition: QuantumCircuit, operation: Any) -> bool:
    """If a user's gate has both, its matrix counts. Its definition is kept if it can be, as it is shorter."""
    if not kinds.has_users_matrix(operation) or operation.num_qubits > modifiers.MOST_DENSE_QUBITS:
        return True
    probe = synthesis.generic_state(2**operation.num_qubits)
    wanted = kinds.own_matrix(operation) @ probe
    found = _probe_after(_as_wide_as(operation, definition))
    return deviations.may_keep(found, wanted, probe, kinds.ROUNDED_DIGITS)


def _probe_after(circuit: QuantumCircuit) -> Array:
    """What it makes of a state that is not special. Two circuits that agree on that are the same gate."""
    factors = (each for part in parts_of(circuit, _backwards(circuit.num_qubits)) for each in _factors(*part))
    return synthesis.applied(factors, synthesis.generic_state(2**circuit.num_qubits))


def _synthesis_of(operation: Any) -> list[Factor] | None:
    """None unless it is given by numbers."""
    kind = type(operation)
    if _is_a_matrix(operation):
        deviations.note_synthesis(matrix := matrix_of(operation))
        return synthesis.of_unitary(matrix, _backwards(operation.num_qubits))
    if is_reversed(operation):
        return None
    if kind is gates.StatePreparation and has_vector(operation):
        # An inverse must undo the very gate that prepares the state, on whatever input.
        forward = gates.StatePreparation(_columns(operation).ravel())
        factors = _isometry(forward)
        return synthesis.inverted(factors) if private.is_inverted(operation) else factors
    if kind is gates.Isometry:
        return _isometry(operation)
    if kind is gates.UCGate:
        return _multiplexer(operation)
    return None


def is_reversed(operation: Any) -> bool:
    """Has `reverse_ops` turned its remembered definition round? Then its numbers no longer say what it does.

    Qiskit adds to the name each time that it does so. A user may rename the gate, so its parts are asked too.
    """
    if (kept := private.kept_definition(operation)) is None:
        return False
    if _is_named_as_reversed(operation):
        return True
    kind = type(operation)
    if kind in (gates.StatePreparation, gates.Isometry):  # They hold one block, which is reversed with them.
        return any(_is_named_as_reversed(item.operation) for item in kept.data if not item.is_standard_gate())
    if kind is gates.UCGate:
        private.keep_definition(anew := copy.copy(operation), None)
        return bool(guarded(lambda: anew.definition, f"check the matrices of `{anew.name}`.") != kept)
    # The parts of a controlled gate do not tell. If it was renamed, its base may not be taken on trust.
    name = private.kept_name(operation).replace("_reverse", "")
    return kind is qk.ControlledGate and not name.endswith(getattr(operation.base_gate, "name", ""))


def _is_named_as_reversed(operation: Any) -> bool:
    suffixes = isinstance(operation, qk.Instruction) and _REVERSALS.search(private.kept_name(operation))
    return bool(suffixes and suffixes[0].count("_") % 2)


def _isometry(operation: Any) -> list[Factor]:
    """Its input is on its first qubits. The others start in |0>, and any ancillas come last."""
    columns = _columns(operation)
    if columns.shape[1] < len(columns):
        choices.check_may_choose(f"a `{operation.name}` on qubits that may not be in |0>")
        if (factors := _qiskits_if_right(operation, columns)) is not None:
            return factors
    return own_isometry(operation)


def _qiskits_if_right(operation: Any, columns: Array) -> list[Factor] | None:
    if max(columns.size, 2**operation.num_qubits) > 2**MOST_CHECKED_QUBITS:
        return None
    given, wanted = np.zeros((2, 2**operation.num_qubits), complex)
    given[: columns.shape[1]] = probe = synthesis.generic_state(columns.shape[1])
    wanted[: len(columns)] = columns @ probe
    return _qiskits_if(operation, lambda act: deviations.may_keep(act(given), wanted, probe))


def _qiskits_if(operation: Any, is_right: Callable[[Callable[[Array], Array]], bool]) -> list[Factor] | None:
    """Qiskit's synthesis, if it passes a test of what it does to states in Qiskit's order."""
    count = operation.num_qubits
    try:
        definition = guarded(lambda: _by_qiskit(operation), "")
        factors = [each for part in parts_of(definition, range(count)) for each in _factors(*part)]
    except Refusal:
        return None
    return factors if is_right(lambda state: applied_to(SynthesisedGate(count, factors), state)) else None


def _multiplexer(gate: Any) -> list[Factor]:
    """Qubit 0 is its target. Qiskit has dropped the controls that make no difference."""
    count, (is_simplified, kept) = gate.num_qubits, gate.simp_contr
    controls = [count - int(place) for place in sorted(kept)] if is_simplified else _backwards(count)[:-1]
    blocks = np.array([kinds.orthonormal(np.asarray(each, complex), gate.name) for each in gate.params])
    exact = synthesis.of_multiplexer(blocks, controls, 0)
    if not gate.up_to_diagonal:
        return exact
    # Which diagonal is left out is up to Qiskit, and the gates that follow may count on it.
    choices.check_may_choose(f"a `{gate.name}` with up_to_diagonal=True")
    probe = synthesis.generic_state(2**count)
    wanted = abs(applied_to(SynthesisedGate(count, exact), probe))
    if (
        factors := _qiskits_if(gate, lambda act: deviations.may_keep(abs(act(probe)), wanted, probe))
    ) is None:
        raise Refusal(f"Qiskit's synthesis of `{gate.name}` is wrong.", "give it up_to_diagonal=False.")
    return factors


def _diagonal(gate: Any) -> QuantumCircuit:
    """Qiskit's construction, with phases that are the same on every processor."""
    circuit, phases = QuantumCircuit(gate.num_qubits), algebra.angles(np.array(gate.params, complex))
    for target in range(gate.num_qubits):
        even, odd = phases.reshape(-1, 2).T
        circuit.append(gates.UCRZGate((odd - even).tolist()), range(target, gate.num_qubits), copy=False)
        phases = (even + odd) / 2
    circuit.global_phase = phases.item()
    return circuit


def _controlled_anew(gate: Any) -> QuantumCircuit | None:
    """Qiskit builds a controlled gate from its syntheses of the base's parts. None if that will do."""
    if gate.base_gate is None or not (numerical := list(_given_by_numbers(gate.base_gate, {}))):
        return None
    if _has_ancillas(gate):
        return None
    if not _has_unbound_base(gate):
        if (circuit := as_annotated(gate)) is not None:
            return circuit
        # In a file, the synthesis may be that of another processor, and cannot be checked here.
        choices.check_may_choose(f"a `{gate.name}` whose definition is not that of its base gate")
    if all(map(_is_synthesised_rightly, numerical)):
        return None
    raise Refusal(
        f"Qiskit has built `{gate.name}` from a wrong synthesis of a matrix or state in it.",
        "make it with control(annotated=True), or bind its parameters and make any other change before "
        "adding the control.",
    )


def as_annotated(gate: Any) -> QuantumCircuit | None:
    """A controlled gate as its base under a modifier. None if the base does not say what the gate does."""
    base, controls = gate.base_gate, range(gate.num_ctrl_qubits)
    if _has_unbound_base(gate):
        if private.kept_definition(base).num_parameters != len(base.params):
            return None
        (base := base.copy()).definition = with_values(private.kept_definition(gate.base_gate), gate.params)
    if _has_ancillas(gate):
        return None
    is_bound_later = base is not gate.base_gate and _is_built_from(gate.base_gate, gate)
    if not (is_bound_later or _is_defined_by(base, gate)):
        base = base.reverse_ops()
        # Reversing a synthesis makes another gate than its numbers say.
        if any(_given_by_numbers(base, {})) or not _is_defined_by(base, gate):
            return None
    circuit, targets = QuantumCircuit(gate.num_qubits), range(len(controls), gate.num_qubits)
    controlled = qk.AnnotatedOperation(base, qk.ControlModifier(len(controls), gate.ctrl_state))
    for first in range(0, len(targets), base.num_qubits):
        circuit.append(controlled, [*controls, *targets[first : first + base.num_qubits]], copy=False)
    return circuit


def _has_ancillas(gate: Any) -> bool:
    """Only its definition explains those."""
    is_wider = gate.num_qubits != gate.num_ctrl_qubits + gate.base_gate.num_qubits
    return is_wider and not isinstance(gate, gates.MCMTGate)


def _has_unbound_base(gate: Any) -> bool:
    """Qiskit binds a controlled gate, but not its base."""
    return bool(getattr(private.kept_definition(gate.base_gate), "num_parameters", 0))


def _is_defined_by(base: Any, gate: Any) -> bool:
    """Is its definition the one that Qiskit makes of its base? `reverse_ops` changes only the definition."""
    if _is_built_from(base, gate):
        return True
    if gate.num_qubits > MOST_CHECKED_QUBITS:
        return False
    # Its controls may have been added on another processor.
    exact = circuit_of(qk.AnnotatedOperation(base, qk.ControlModifier(gate.num_ctrl_qubits)))
    found = _probe_after(private.kept_definition(gate))
    others = chain([exact], islice(_rebuilt(base, gate), 1))
    return any(
        synthesis.is_close(found, _probe_after(each)) for each in others if each.num_qubits == gate.num_qubits
    )


def _is_built_from(base: Any, gate: Any) -> bool:
    """Gate by gate. An unbound base gets its controls first and its values then, as the gate's did."""
    return private.kept_definition(gate) is None or any(
        (with_values(each, gate.params) if 0 < each.num_parameters == len(gate.params) else each)
        == private.kept_definition(gate)
        for each in islice(_rebuilt(base, gate), _MOST_REBUILDS)
    )


def _rebuilt(base: Any, gate: Any) -> Iterator[QuantumCircuit]:
    """The definitions, with closed controls, that Qiskit may have given the gate if this is its base."""
    count, definition = gate.num_ctrl_qubits, private.kept_definition(gate)
    if isinstance(gate, gates.MCMTGate):
        anew = gates.MCMTGate(base, count, gate.num_target_qubits, ctrl_state=gate.ctrl_state)
        private.define(anew)
        yield private.kept_definition(anew) or anew.definition
        return
    # Controls may be added in several steps. Those of the last step are the definition's first register.
    has_steps = bool(definition.qregs) and len(definition.qregs[0]) != count
    waiting = deque([(base, count)])
    while waiting:
        inner, missing = waiting.popleft()
        anew = inner.copy().control(missing, annotated=False)
        yield private.kept_definition(anew) or anew.definition
        for step in range(1, missing if has_steps else 0):
            partly = inner.copy().control(step, annotated=False)
            if len(private.kept_definition(partly) or ()) <= len(definition):  # Each step makes it longer.
                waiting.append((partly, missing - step))


def _given_by_numbers(operation: Any, seen: dict[int, object]) -> Iterator[Any]:
    """Such gates in it, at any depth. `seen` keeps each operation, so that its id is kept too."""
    if id(operation) in seen or kinds.is_standard(operation):
        return
    seen[id(operation)] = operation
    if isinstance(operation, _GIVEN_BY_NUMBERS) or _turns_about_identity(operation):
        yield operation
    elif (base := getattr(operation, "base_op", None) or getattr(operation, "base_gate", None)) is not None:
        yield from _given_by_numbers(base, seen)
    elif (definition := _by_qiskit(operation)) is not None:
        for item in definition.data:
            if not item.is_standard_gate():
                yield from _given_by_numbers(item.operation, seen)


def _is_synthesised_rightly(operation: Any) -> bool:
    if isinstance(operation, gates.HamiltonianGate) or operation.num_qubits > MOST_CHECKED_QUBITS:
        return False
    probe = synthesis.generic_state(2**operation.num_qubits)
    wanted = applied_to(operation, probe)
    return _qiskits_if(operation, lambda act: deviations.may_keep(act(probe), wanted, probe)) is not None


def _check_is_no_blind_inverse(operation: Any, definition: QuantumCircuit) -> None:
    """These two inverses keep only Qiskit's synthesis, with no numbers to hold it against."""
    if type(operation) is not qk.Gate or not definition.data:
        return
    first = definition.data[0]
    is_isometry = operation.name == "isometry_dg" and first.name == "isometry_to_uncompute"
    is_multiplexer = operation.name == "multiplexer_dg" and isinstance(first.operation, gates.DiagonalGate)
    if is_isometry or is_multiplexer:
        raise Refusal(
            f"`{operation.name}` has only Qiskit's synthesis, which is often wrong and cannot be checked.",
            "invert the gate with inverse(annotated=True), which keeps its matrices.",
        )


def _factors(operation: Any, wires: Sequence[int]) -> Iterator[Factor]:
    if isinstance(operation, SynthesisedGate):
        for each, qubits in operation.factors:
            yield Factor(each, tuple(wires[qubit] for qubit in qubits))
    elif (matrix := kinds.small_matrix(operation)) is not None:
        yield Factor(matrix, tuple(reversed(wires)))
    else:
        for part in parts_of(definition_of(operation), wires):
            yield from _factors(*part)


def _is_a_matrix(operation: Any) -> bool:
    return isinstance(operation, gates.UnitaryGate) or type(operation) in (
        gates.HamiltonianGate,
        gates.RVGate,
    )


def has_vector(operation: Any) -> bool:
    """A state may also be given by a label or an integer, and then needs no synthesis."""
    return len(operation.params) == 2**operation.num_qubits and not isinstance(operation.params[0], str)


def _columns(operation: Any) -> Array:
    numbers = np.asarray(operation.params, complex)
    return kinds.orthonormal(numbers[0] if numbers.ndim == 3 else numbers[:, None], operation.name)


def _backwards(count: int) -> list[int]:
    """Qiskit's qubits, the most significant first."""
    return list(reversed(range(count)))
