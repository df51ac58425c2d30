"""Carry out the statements of an OpenQASM 3 file, and so build its circuit."""

from collections import ChainMap
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import cache, partial
from itertools import chain, repeat
from typing import Any, NamedTuple

from openqasm3 import ast
from qiskit import QiskitError, QuantumCircuit
from qiskit import circuit as qk
from qiskit.circuit.classical import expr
from qiskit.circuit.library import GlobalPhaseGate, get_standard_gate_name_mapping

from bondchain.circuit import library, refusals
from bondchain.circuit import qiskit_private as private
from bondchain.circuit.readers.gates import kinds, modifiers
from bondchain.circuit.readers.qasm3 import arguments, arithmetic, phases, pragmas, syntax, values
from bondchain.circuit.readers.qasm3.expressions import Evaluator, Symbol, built_in_symbols, unknown_construct
from bondchain.circuit.readers.qasm3.layers import GateLoops, LoopIndex
from bondchain.circuit.readers.qasm3.sizes import GateCounter
from bondchain.circuit.readers.qasm3.subroutines import LocalBits, ReturnFromCall, Subroutine, subroutine_of
from bondchain.circuit.readers.qasm3.values import Measured, Sort, Typed, cast, condition_of, unsupported
from bondchain.circuit.refusals import Refusal

_MOST_UNCOUNTED_PASSES = 16  # To count the gates of a shorter inner loop, each time, would slow reading down.
_USERS_ERRORS = ArithmeticError, TypeError, ValueError, QiskitError


class Callee(NamedTuple):
    """A gate that may be called."""

    build: Callable[..., qk.Gate]
    angle_count: int
    has_unclear_phase: bool = False  # See phases.py.
    circuits_parameters: Mapping[int, str] = {}  # See arguments.py.


def _standard(name: str, written: str | None = None) -> Callee:
    """A gate that is written by another name than Qiskit's keeps that as its label, for a noise model."""
    gate = get_standard_gate_name_mapping()[name]
    return Callee(partial(gate.base_class, label=written), len(gate.params))


_STDGATES = {
    name: _standard(name)
    for names in (
        "p x y z h s sdg t tdg sx rx ry rz id u1 u2 u3",
        "cx cy cz cp crx cry crz ch cu swap ccx cswap",
    )
    for name in names.split()
}
_STDGATES |= {
    alias: _standard(name, alias) for alias, name in (("CX", "cx"), ("phase", "p"), ("cphase", "cp"))
}
# These need no include, as in a plain file (bulk.py). Braket's names count only while there is none.
_BUILT_IN_GATES = _STDGATES | {"U": _standard("u", "U")}
_BUILT_IN_GATES |= {name: _standard(name) for name in library.GATES if name not in _BUILT_IN_GATES}
_BRAKET_GATES = {theirs: _standard(ours, theirs) for theirs, ours in library.BRAKET_NAMES.items()}


def load_qasm3(text: str) -> QuantumCircuit:
    """Its inputs become the circuit's parameters."""
    return circuit_of_tree(syntax.parse(text))


@kinds.one_thread_at_a_time
def circuit_of_tree(tree: ast.Program, inputs: Mapping[str, float] | None = None) -> QuantumCircuit:
    """If `inputs` does not give their values, and the circuit cannot do without, this raises NeedsInputs."""
    is_exported = cache(lambda: syntax.is_qiskits_export(tree))  # Few files need the answer.
    builder = _CircuitBuilder(
        QuantumCircuit(), built_in_symbols(), _BUILT_IN_GATES | _BRAKET_GATES, inputs, is_exported
    )
    builder.run(tree.statements)
    circuit = builder.local_bits.moved_to_the_end()
    circuit.metadata = {kinds.WRITTEN_OUT_LOOPS: builder.written_out_loops}
    return circuit


class _CircuitBuilder:
    """Of the whole file, or of one call of a gate that it defines."""

    def __init__(
        self,
        circuit: QuantumCircuit,
        symbols: dict[str, Symbol],
        gates: dict[str, Callee],
        inputs: Mapping[str, float] | None = None,
        is_exported: Callable[[], bool] = lambda: False,
    ) -> None:
        self.circuit, self._gates, self._inputs = circuit, gates, inputs
        self._is_in_gate = circuit.num_qubits > 0
        self._symbols = ChainMap(symbols)
        self.local_bits, self._subroutines = LocalBits(circuit), dict[str, Subroutine]()
        self._callers: dict[str, Callable[[Sequence[Any]], Typed | None]] = {}  # Of those, for expressions.
        self._read = Evaluator(self._symbols, self._physical_qubit, is_exported, self._callers)
        self._layers = GateLoops(self._symbols, self._subroutines)
        self._defined: set[str] = set()
        self._has_declared_qubits = self._has_physical_qubits = False
        self._repeats = 1  # How often the loops around the present statement run.
        self._assigned: list[Symbol] = []  # The variables, in the order of their assignments.
        self._copy_count = 0
        self._counter = GateCounter(is_exported)
        self.written_out_loops: list[list[int]] = []

    def run(self, statements: Sequence[Any]) -> None:
        for statement in statements:
            line = statement.span.start_line if statement.span else None
            try:
                self._carry_out(statement)
            except Refusal as refusal:
                refusal.line = refusal.line or line
                raise
            except _USERS_ERRORS as error:
                problem = str(getattr(error, "message", error)).rstrip(".")
                raise Refusal(f"{problem}.", "correct the statement.", line) from None

    def _carry_out(self, node: Any) -> None:
        match node:
            case ast.QuantumGate():
                gate = self._checked_callee(node).build(*map(self._read.angle, node.arguments))
                self._broadcast(self._modified(gate, node.modifiers), node.qubits)
            case ast.QuantumPhase():
                self._add_phase(node)
            case ast.QuantumMeasurementStatement():
                self._measure(node.measure, node.target)
            case ast.QuantumReset():
                self.circuit.reset(self._qubits([node.qubits]))
            case ast.QuantumBarrier():
                self.circuit.barrier(*self._qubits(node.qubits))
            case ast.DelayInstruction():
                length, unit = self._duration(node.duration)
                self.circuit.delay(length, self._qubits(node.qubits) or None, unit)
            case ast.ClassicalAssignment():
                self._assign(node)
            case ast.ForInLoop():
                self._loop(node)
            case ast.BranchingStatement():
                self._branch(node)
            case ast.SwitchStatement():
                self._switch(node)
            case ast.ExpressionStatement(ast.FunctionCall(name, given)) if name.name in self._callers:
                self._callers[name.name](given)
            case ast.ReturnStatement():
                raise ReturnFromCall(self._value_or_outcome(node.expression) if node.expression else None)
            case ast.Pragma():
                self._broadcast(*pragmas.gate_and_operands(node.command))
            case ast.Box() if not node.annotations:
                with self._scope():  # A box only concerns timing.
                    self.run(node.body)
            case ast.CompoundStatement():
                with self._scope():
                    self.run(node.statements)
            case ast.WhileLoop():
                raise refusals.unknown_length("while")
            case ast.BreakStatement() | ast.ContinueStatement():
                raise refusals.unknown_length("break" if isinstance(node, ast.BreakStatement) else "continue")
            case _:
                self._declare(node)

    # Declarations

    def _declare(self, node: Any) -> None:
        is_global = len(self._symbols.maps) == 1 and not self._is_in_gate
        match node:
            case ast.Include(filename="stdgates.inc") if is_global:
                for name in _BRAKET_GATES.keys() - self._defined:
                    self._gates.pop(name, None)
            case ast.QuantumGateDefinition() if is_global:
                self._define(node)
            case ast.SubroutineDefinition(ast.Identifier(name)) if is_global:
                if name in self._subroutines:
                    raise Refusal(f"'{name}' is already defined.", "give it another name.")
                self._subroutines[name] = subroutine_of(node, self._symbols, self._subroutines)
                self._counter.note_subroutine(node, self._subroutines[name].constants)
                self._callers[name] = partial(self._call_subroutine, self._subroutines[name])
            case ast.QubitDeclaration() if is_global:
                self._declare_qubits(node.qubit.name, self._read.size(node.size))
            case ast.IODeclaration(io_identifier=ast.IOKeyword.input) if is_global:
                self._declare_input(node.identifier.name, *self._read.type_of(node.type))
            case ast.ClassicalDeclaration(type=ast.BitType()) if is_global:
                self._declare_bits(node)
            case ast.ClassicalDeclaration(type=ast.BitType(), init_expression=given):
                value = Typed(Sort.INT, 0) if given is None else self._value_or_outcome(given)
                self._name(node.identifier.name, self._variable_of(value, *self._read.type_of(node.type)))
            case ast.ClassicalDeclaration():
                sort, width = self._read.type_of(node.type)
                given = node.init_expression
                value = values.floating(0.0) if given is None else self._read.value(given)
                self._name(node.identifier.name, self._variable_of(value, sort, width))
            case ast.ConstantDeclaration():
                value = cast(self._read.value(node.init_expression), *self._read.type_of(node.type))
                values.known(value)
                self._name(node.identifier.name, Symbol(value, is_constant=True))
            case ast.AliasStatement():
                if not (value := self._read.value(node.value)).is_stored:
                    raise unsupported(f"an alias of a {value.type_name}", "give `let` qubits or bits.")
                self._name(node.target.name, Symbol(value))
            case _:
                raise unknown_construct(node)

    def _name(self, name: str, symbol: Symbol) -> None:
        if name in self._symbols.maps[0]:
            raise Refusal(f"'{name}' is already defined.", "give it another name.")
        self._symbols[name] = symbol

    def _declare_qubits(self, name: str, size: int | None) -> None:
        self._has_declared_qubits = True
        self._check_one_kind_of_qubit()
        self._name(name, Symbol(Typed(Sort.QUBIT, self._new_qubits(1 if size is None else size), size)))

    def _physical_qubit(self, name: str) -> Typed:
        if self._is_in_gate:
            fix = "a gate sees only its arguments, and what was declared `const` before it."
            raise Refusal(f"'{name}' is not defined in this gate.", fix)
        if not name.startswith("$"):
            raise Refusal(f"'{name}' is not defined.", "check its spelling, or declare it first.")
        self._has_physical_qubits = True
        self._check_one_kind_of_qubit()
        self._new_qubits(int(name[1:]) + 1 - self.circuit.num_qubits)
        return Typed(Sort.QUBIT, [self.circuit.qubits[int(name[1:])]])

    def _check_one_kind_of_qubit(self) -> None:
        if self._has_declared_qubits and self._has_physical_qubits:
            raise unsupported("mixing declared qubits with physical ones", "use only one kind.")

    def _new_qubits(self, count: int) -> list[qk.Qubit]:
        refusals.check_qubit_count(self.circuit.num_qubits + count)
        self.circuit.add_bits(qubits := [qk.Qubit() for _ in range(count)])
        return qubits

    def _declare_bits(self, node: ast.ClassicalDeclaration) -> None:
        name, (_, size) = node.identifier.name, self._read.type_of(node.type)
        refusals.check_qubit_count(self.circuit.num_clbits + (size or 1))
        bits = [qk.Clbit()] if size is None else qk.ClassicalRegister(size, name)
        self._name(name, Symbol(Typed(Sort.BIT, bits, size)))
        (self.circuit.add_bits if size is None else self.circuit.add_register)(bits)
        if isinstance(node.init_expression, ast.QuantumMeasurement):
            self._measure(node.init_expression, node.identifier)
        elif node.init_expression is not None:
            self._store(self._symbols[name].value, self._read.value(node.init_expression))

    def _variable_of(self, value: Typed, sort: Sort, width: int | None) -> Symbol:
        if sort is not Sort.BIT:
            return Symbol(self._kept(cast(value, sort, width)), is_variable=True)
        self._store(bits := self._new_local_bits(width), value)
        return Symbol(bits)

    def _new_local_bits(self, size: int | None) -> Typed:
        if self._is_in_gate:
            raise unsupported("a bit inside a gate", "make the gate a subroutine, with `def`.")
        refusals.check_qubit_count(self.circuit.num_clbits + (size or 1))
        return Typed(Sort.BIT, self.local_bits.take(1 if size is None else size), size)

    def _declare_input(self, name: str, sort: Sort, width: int | None) -> None:
        if sort not in (Sort.FLOAT, Sort.ANGLE):
            raise unsupported(f"an input of the type {sort.value}", "declare it as a float, and cast that.")
        if self._inputs is None:
            given = qk.Parameter(name)
            self.circuit.global_phase += given - given  # The circuit has it even if no gate does.
        else:
            given = self._inputs[name]
        self._name(name, Symbol(cast(values.floating(given), sort, width)))

    def _define(self, node: ast.QuantumGateDefinition) -> None:
        """The body is read at each call, with the gates and the constants that it could see here."""
        name, inner = node.name.name, list(syntax.nodes_in(node.body))
        angle_names, wire_names = ([each.name for each in given] for given in (node.arguments, node.qubits))
        if name in self._defined or len({*angle_names, *wire_names}) < len(angle_names) + len(wire_names):
            raise Refusal(f"'{name}', or one of its arguments, is already defined.", "give it another name.")
        gates = {each.name.name: self._callee(each) for each in inner if isinstance(each, ast.QuantumGate)}
        used = {each.name for each in inner if isinstance(each, ast.Identifier)}
        constants = {each: self._symbols[each] for each in used if each in self._symbols}
        constants = {each: symbol for each, symbol in constants.items() if symbol.is_constant}

        def read_body(*angles: Any) -> QuantumCircuit:
            body = QuantumCircuit(len(wire_names))
            given = [*map(values.floating, kinds.angles(name, angles))]
            given += [Typed(Sort.QUBIT, [qubit]) for qubit in body.qubits]
            own = dict(zip(angle_names + wire_names, map(Symbol, given), strict=True))
            _CircuitBuilder(body, constants | own, gates).run(node.body)
            return body

        def build(*angles: Any) -> qk.Gate:
            return kinds.FileGate(name, len(wire_names), angles, read_body)

        self._defined.add(name)
        self._counter.note_gate(node, constants)
        is_unclear = any(callee.has_unclear_phase for callee in gates.values())
        is_unclear = is_unclear or phases.undoes_phase_of_u(node, read_body)
        self._gates[name] = Callee(
            build, len(angle_names), is_unclear, arguments.circuits_parameters(node, used, self._symbols)
        )

    # Subroutines

    def _call_subroutine(self, subroutine: Subroutine, given: Sequence[Any]) -> Typed | None:
        """Qubits are handed over themselves, and all else as a copy."""
        node, scopes = subroutine.node, self._symbols.maps
        if len(given) != len(node.arguments):
            problem = f"`{node.name.name}` takes {len(node.arguments)} arguments, and is given {len(given)}."
            raise Refusal(problem, "correct the call.")
        handed, callers_scopes, returned = list(map(self._read.value, given)), scopes.copy(), None
        scopes[:] = [subroutine.constants]
        with self._scope():
            for argument, value in zip(node.arguments, handed, strict=True):
                self._name(argument.name.name, self._as_argument(argument, value))
            try:
                self.run(node.body)
            except ReturnFromCall as end:
                if end.value and node.return_type:
                    returned = self._kept(cast(end.value, *self._read.type_of(node.return_type)))
        scopes[:] = callers_scopes
        return returned

    def _as_argument(self, argument: Any, value: Typed) -> Symbol:
        if isinstance(argument, ast.ClassicalArgument):
            return self._variable_of(value, *self._read.type_of(argument.type))
        size = self._read.size(argument.size)
        if value.sort is not Sort.QUBIT or len(value.data) != (1 if size is None else size):
            problem = f"the argument `{argument.name.name}` cannot take a {value.type_name}."
            raise Refusal(problem, "correct the call.")
        return Symbol(value._replace(width=size))

    # Gates and measurements

    def _callee(self, node: ast.QuantumGate) -> Callee:
        if (name := node.name.name) not in self._gates:
            fix = "check its spelling, define it, or export the circuit in Qiskit's standard gates."
            raise Refusal(f"gate '{name}' is not defined.", fix, node.span.start_line if node.span else None)
        return self._gates[name]

    def _checked_callee(self, node: ast.QuantumGate) -> Callee:
        if node.duration is not None:
            raise unsupported("a gate with a duration", "leave the duration out.")
        callee, count = self._callee(node), len(node.arguments)
        if count != callee.angle_count:
            problem = f"`{node.name.name}` takes {callee.angle_count} angles, and is given {count}."
            raise Refusal(problem, "correct the call.")
        if callee.has_unclear_phase:
            phases.check_phase_stays_global(node)
        if callee.circuits_parameters:
            arguments.check_call(node, callee.circuits_parameters, self._symbols.maps[-1])
        return callee

    def _add_phase(self, node: ast.QuantumPhase) -> None:
        angle = self._read.angle(node.argument)
        if not (node.modifiers or node.qubits):
            if self._is_in_gate or not self.circuit.num_qubits:
                self.circuit.global_phase += angle
            else:  # It stays in its place, so that the points of a series before it do not have it.
                self.circuit.append(GlobalPhaseGate(angle), [])
            return
        gate = self._modified(GlobalPhaseGate(angle), node.modifiers)
        self._broadcast(gate, node.qubits, idle_count=max(0, len(node.qubits) - gate.num_qubits))

    def _modified(self, gate: Any, given: Sequence[ast.QuantumGateModifier]) -> Any:
        for node in reversed(given):
            match node.modifier.name:
                case "inv":
                    modifier = qk.InverseModifier()
                case "pow":
                    power = replace(self._read, is_in_power=True).value(node.argument)
                    is_whole = power.sort in values.WHOLE
                    modifier = qk.PowerModifier(
                        values.known(power if is_whole else cast(power, Sort.FLOAT, None))
                    )
                case name:
                    count = self._read.size(node.argument) if node.argument else 1
                    if not count:
                        raise Refusal(f"`{name}` has no controls.", "give it 1 or more.")
                    modifier = qk.ControlModifier(count, 0 if name == "negctrl" else None)
            gate = modifiers.as_standard(gate, modifier) or _annotated(gate, modifier)
        return gate

    def _broadcast(self, gate: Any, nodes: Sequence[Any], idle_count: int = 0) -> None:
        calls = self._operands(nodes, gate.num_qubits, idle_count)
        self._append(zip(repeat(qk.CircuitInstruction(gate)), calls))

    def _operands(self, nodes: Sequence[Any], qubit_count: int, idle_count: int = 0) -> list[list[qk.Qubit]]:
        """Those of each call. A gate is applied once for each qubit of the registers among its operands."""
        operands = [self._read.stored(node, Sort.QUBIT) for node in nodes]
        if len(operands) != qubit_count + idle_count:
            problem = f"this gate acts on {qubit_count} qubits, and is given {len(operands)}."
            raise Refusal(problem, "correct the call.")
        sizes = {operand.width for operand in operands if operand.width is not None}
        if len(sizes) > 1:
            raise Refusal("the registers of this call differ in size.", "give it registers of one size.")
        count = max(sizes, default=1)
        columns = [each.data * count if each.width is None else each.data for each in operands[:qubit_count]]
        calls = [[column[at] for column in columns] for at in range(count)]
        if qubit_count > 1 and any(len(set(qubits)) < qubit_count for qubits in calls):
            raise Refusal("duplicate bit arguments.", "correct the statement.")
        return calls

    def _append(self, calls: Iterable[tuple[qk.CircuitInstruction, list[qk.Qubit]]]) -> None:
        """Qiskit's `append` would check each again. It must copy a gate that it may later bind in place."""
        unchecked = private.appender_in_scope(self.circuit)
        for item, qubits in calls:
            (self.circuit.append if item.is_parameterized() else unchecked)(item.replace(qubits=qubits))

    def _qubits(self, nodes: Sequence[Any]) -> list[qk.Qubit]:
        return [qubit for node in nodes for qubit in self._read.stored(node, Sort.QUBIT).data]

    def _measure(self, measurement: Any, target: Any) -> None:
        if not isinstance(measurement, ast.QuantumMeasurement):
            raise unknown_construct(measurement)
        if target is None:
            with self._scope():
                self._value_or_outcome(measurement)
            return
        qubits, bits = self._qubits([measurement.qubit]), list(self._read.stored(target, Sort.BIT).data)
        if len(qubits) != len(bits):
            problem = f"a measurement has {len(qubits)} qubits but {len(bits)} classical bits."
            raise Refusal(problem, "give it one bit for each qubit.")
        self.circuit.measure(qubits, bits)

    def _value_or_outcome(self, node: Any) -> Typed:
        if not isinstance(node, ast.QuantumMeasurement):
            return self._read.value(node)
        qubits = self._read.stored(node.qubit, Sort.QUBIT)
        self.circuit.measure(qubits.data, (bits := self._new_local_bits(qubits.width)).data)
        return bits

    def _duration(self, node: Any) -> tuple[float, str]:
        if (value := self._read.value(node)).sort is not Sort.DURATION:
            raise Refusal("this is not a duration.", "give it a unit, as 100ns.")
        length, unit = value.data
        return length, unit

    # Assignments

    def _assign(self, node: ast.ClassicalAssignment) -> None:
        symbol = self._symbols.get(node.lvalue.name) if isinstance(node.lvalue, ast.Identifier) else None
        # Qiskit hands the subject of a switch over in an `int`, which says nothing of its width.
        has_width = symbol and not str(node.lvalue.name).startswith("switch_dummy")
        value = self._read.expression(node.rvalue, symbol.value if symbol and has_width else None)
        # An index may call a subroutine, so the target is worked out only once.
        target = None if symbol and symbol.is_variable else self._read.expression(node.lvalue)
        if node.op.name != "=":
            value = arithmetic.binary(node.op.name[:-1], target or self._read.value(node.lvalue), value)
        if symbol and symbol.is_variable:
            symbol.value = self._kept(cast(value, symbol.value.sort, symbol.value.width))
            symbol.is_unknown = False
            self._assigned.append(symbol)
        elif target and target.is_stored and target.sort is Sort.BIT:
            self._store(target, value)
        else:
            raise unsupported("assigning to this", "assign to a whole variable, or to bits of a register.")

    def _kept(self, value: Typed) -> Typed:
        """A copy that keeps its value if the bits are measured again."""
        if not value.is_measured:
            return value
        number, self._copy_count = values.measured(value), self._copy_count + 1
        variable = self.circuit.add_var(f"copy {self._copy_count}", number.digits)
        return value._replace(data=Measured(variable, number.is_signed))

    def _store(self, target: Typed, given: Typed) -> None:
        value = cast(given, Sort.BIT, target.width)
        if target.width is None:
            self.circuit.store(target.data[0], expr.lift(condition_of(value)))
        elif isinstance(target.data, qk.ClassicalRegister):
            self.circuit.store(target.data, values.digits_of(value, target.width))
        else:
            digits = values.digits_of(self._kept(value), target.width)
            for place, bit in enumerate(target.data):
                self.circuit.store(bit, expr.index(digits, place))

    # Loops and branches

    @contextmanager
    def _scope(self) -> Iterator[None]:
        self._symbols.maps.insert(0, {})
        outside = self.local_bits.used_count, self._repeats
        try:
            yield
        finally:  # A `return` may leave several scopes and loops at once.
            del self._symbols.maps[:1]
            self.local_bits.used_count, self._repeats = outside

    def _loop(self, node: ast.ForInLoop) -> None:
        index, given = LoopIndex(node.identifier.name, *self._read.type_of(node.type)), node.set_declaration
        if isinstance(given, ast.RangeDefinition):
            steps = self._read.steps(given)
            count, members = (steps[-1] - steps[0]) // steps.step + 1 if steps else 0, None
        elif isinstance(given, ast.DiscreteSet):
            members = [self._kept(self._read.value(each)) for each in given.values]
            count = len(members)
        else:
            raise unsupported("a loop over this", "loop over a range or a set.")
        outer_repeats, self._repeats = self._repeats, self._repeats * count
        refusals.check_gate_count(self._repeats)
        uses_variable = _uses_variable(node)
        if count and not (uses_variable or _assigns_or_returns(node)):  # Then it is read only once.
            with self.circuit.for_loop(range(count)), self._scope():
                self.run(node.block)
        else:
            if outer_repeats == 1 or count > _MOST_UNCOUNTED_PASSES:
                refusals.check_gate_count(count * self._counter.in_each_pass(node, self._symbols))
            bounds = [len(self.circuit.data)]  # Inside another block of the circuit, this does not grow.
            if count and members is None and self._add_layer(node, index._replace(steps=steps)):
                members = []
            for member in (Typed(Sort.INT, step) for step in steps) if members is None else members:
                with self._scope():
                    self._name(index.name, index.at(member))
                    self.run(node.block)
                bounds.append(len(self.circuit.data))
            if not uses_variable and bounds[0] < bounds[-1]:
                self.written_out_loops.append(bounds)
        self._repeats = outer_repeats

    def _add_layer(self, loop: ast.ForInLoop, index: LoopIndex) -> bool:
        """False if the loop is no layer (layers.py), or has a fault, which its passes will find in order."""
        if not self._layers.is_layer(loop):
            return False
        try:
            with self._scope():
                statements = [self._in_each_pass(node, index) for node in loop.block]
        except (Refusal, *_USERS_ERRORS):
            return False
        passes = chain.from_iterable(zip(*statements, strict=True))
        self._append((item, qubits) for item, calls in passes for qubits in calls)
        return True

    def _in_each_pass(self, node: Any, index: LoopIndex) -> Iterator[tuple[Any, Any]]:
        """A statement's instruction, and the qubits of its calls."""
        build, count = self._checked_callee(node).build, len(index.steps)
        is_varied = self._layers.uses(node.arguments, index)
        some = index if is_varied else index._replace(steps=index.steps[:1])
        columns = [self._layers.angles(each, some, self._read) for each in node.arguments]
        gates = map(build, *columns) if columns else [build()]
        items = [qk.CircuitInstruction(self._modified(gate, node.modifiers)) for gate in gates]
        items *= 1 if is_varied else count
        operands = partial(self._operands, node.qubits, items[0].operation.num_qubits)
        return zip(items, self._layers.in_each_pass(node.qubits, index, operands), strict=True)

    def _branch(self, node: ast.BranchingStatement) -> None:
        condition = condition_of(self._read.expression(node.condition))
        if isinstance(condition, bool):
            with self._scope():
                self.run(node.if_block if condition else node.else_block)
            return
        with self.circuit.if_test(condition) as otherwise:
            self._run_if_measured(node.if_block)
        if node.else_block:
            with otherwise:
                self._run_if_measured(node.else_block)

    def _switch(self, node: ast.SwitchStatement) -> None:
        target = self._read.expression(node.target)
        cases = [(list(map(self._read.integer, labels)), body.statements) for labels, body in node.cases]
        default = node.default.statements if node.default else []
        if len({label for labels, _ in cases for label in labels}) < sum(len(labels) for labels, _ in cases):
            raise Refusal("a switch has two cases for one value.", "name each value once.")
        if not target.is_measured:
            with self._scope():
                self.run(next((body for labels, body in cases if values.integer(target) in labels), default))
            return
        number = values.measured(target)
        lowest, size = -number.is_signed << number.width - 1, 2**number.width
        with self.circuit.switch(values.digits_of(target, number.width)) as case:
            for labels, body in cases:
                if possible := [label % size for label in labels if lowest <= label < lowest + size]:
                    with case(*possible):
                        self._run_if_measured(body)
            with case(qk.CASE_DEFAULT):
                self._run_if_measured(default)

    def _run_if_measured(self, block: Sequence[Any]) -> None:
        """Under a condition on measured bits. What it assigns to a variable is unknown afterwards."""
        _check_never_returns(block)
        first = len(self._assigned)
        with self._scope():
            self.run(block)
        for symbol in self._assigned[first:]:
            symbol.is_unknown = True


def _check_never_returns(block: Sequence[Any]) -> None:
    if any(isinstance(node, ast.ReturnStatement) for node in syntax.nodes_in(block)):
        what = "`return` under a measured condition"
        raise unsupported(what, "keep the value in a bit, and return that at the end.")


def _annotated(gate: Any, modifier: Any) -> qk.AnnotatedOperation:
    if isinstance(gate, qk.AnnotatedOperation):
        return qk.AnnotatedOperation(gate.base_op, [*gate.modifiers, modifier])
    return qk.AnnotatedOperation(gate, modifier)


def _uses_variable(loop: ast.ForInLoop) -> bool:
    nodes = syntax.nodes_in(loop.block)
    return any(isinstance(node, ast.Identifier) and node.name == loop.identifier.name for node in nodes)


def _assigns_or_returns(loop: ast.ForInLoop) -> bool:
    nodes = syntax.nodes_in(loop.block)
    return any(isinstance(node, ast.ClassicalAssignment | ast.ReturnStatement) for node in nodes)
