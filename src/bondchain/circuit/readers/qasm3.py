"""Qiskit's OpenQASM 3 importer, extended with the classical part of the language.

Whatever is known beforehand is worked out here: constants, variables, loop indices, and conditions on those.
What depends on measured bits becomes one of Qiskit's classical expressions, whose integers are unsigned.
"""

import dataclasses
import functools
import io
import math
import operator
from collections.abc import Callable, Sequence
from contextlib import redirect_stderr
from typing import Any

import openqasm3
from openqasm3 import ast
from openqasm3.visitor import QASMVisitor
from qiskit import QiskitError, QuantumCircuit
from qiskit.circuit import CASE_DEFAULT, ClassicalRegister, Clbit, ParameterExpression
from qiskit.circuit.classical import expr
from qiskit.circuit.classical.types import Bool, Uint
from qiskit.circuit.library import IGate
from qiskit_qasm3_import import types
from qiskit_qasm3_import.converter import ConvertVisitor
from qiskit_qasm3_import.data import Scope, Symbol
from qiskit_qasm3_import.exceptions import ConversionError
from qiskit_qasm3_import.expression import ValueResolver
from qiskit_qasm3_import.state import LocalScope

from bondchain.circuit import refusals
from bondchain.circuit.readers.qiskit import AS_DEFINED

State = Any  # The importer's: the circuit so far, and the symbols that are in scope.

INTEGER_BITS = 32  # Of an integer whose size is not given.
MAX_INTEGER_BITS = 2**17  # Enough to compare the largest register with a constant.

# For each operator: what it does to known values, and what it does to measured ones.
_OPERATORS: dict[str, tuple[Callable[[Any, Any], Any], Callable[[Any, Any], Any] | None]] = {
    "+": (operator.add, expr.add),
    "-": (operator.sub, None),
    "*": (operator.mul, expr.mul),
    "/": (lambda a, b: a // b if isinstance(a, int) and isinstance(b, int) else a / b, None),
    "%": (operator.mod, None),
    "**": (operator.pow, None),
    "<<": (lambda a, b: int(a) << int(b), expr.shift_left),
    ">>": (lambda a, b: int(a) >> int(b), expr.shift_right),
    "&": (lambda a, b: int(a) & int(b), expr.bit_and),
    "|": (lambda a, b: int(a) | int(b), expr.bit_or),
    "^": (operator.xor, expr.bit_xor),  # With a real number it is an error, since a power was surely meant.
    "&&": (lambda a, b: bool(a and b), expr.logic_and),
    "||": (lambda a, b: bool(a or b), expr.logic_or),
    "==": (operator.eq, expr.equal),
    "!=": (operator.ne, expr.not_equal),
    "<": (operator.lt, expr.less),
    "<=": (operator.le, expr.less_equal),
    ">": (operator.gt, expr.greater),
    ">=": (operator.ge, expr.greater_equal),
}
_FUNCTIONS: dict[str, Callable[..., Any]] = {
    **{name: getattr(math, name) for name in ("sin", "cos", "tan", "exp", "log", "sqrt", "floor")},
    **{"arcsin": math.asin, "arccos": math.acos, "arctan": math.atan, "ceiling": math.ceil},
    **{"mod": operator.mod, "popcount": int.bit_count},
}


def load_qasm3(text: str) -> QuantumCircuit:
    with redirect_stderr(io.StringIO()):  # The parser prints what it also raises.
        try:
            tree = openqasm3.parse(text)
        except openqasm3.parser.QASM3ParsingError as error:
            causes = getattr(error.__cause__, "args", None) or [None]
            if (token := getattr(causes[0], "offendingToken", None)) is None:
                raise
            raise ValueError(f"{token.line},0: unexpected `{token.text}`") from error
    _rename(tree)
    return _Importer().convert(tree).circuit


def _rename(tree: ast.Program) -> None:
    class Rename(QASMVisitor[dict[str, str]]):
        def visit_Identifier(self, node: ast.Identifier, context: dict[str, str]) -> None:
            node.name = context.get(node.name, node.name)

    class RenameCalls(QASMVisitor[None]):
        def visit_QuantumGate(self, node: ast.QuantumGate) -> None:
            node.name.name = own.get(node.name.name, node.name.name)

        def visit_SwitchStatement(self, node: ast.SwitchStatement) -> None:
            self.generic_visit(node)  # That finds the default, but not the cases.
            for _, body in node.cases:
                self.visit(body)

    # The importer binds a gate's parameters in alphabetical order, so `gate g(z, a)` would get them swapped.
    # It also trips over a name that two definitions share.
    for number, node in enumerate(tree.statements):
        if isinstance(node, ast.QuantumGateDefinition) and node.arguments:
            names = {each.name: f"_{at:06}_{number}_{each.name}" for at, each in enumerate(node.arguments)}
            Rename().visit(node, names)
    # For `ctrl @`, Qiskit takes any gate called `x` for its own. So the file's gates are renamed.
    own: dict[str, str] = {}
    for node in tree.statements:
        RenameCalls().visit(node)
        if isinstance(node, ast.QuantumGateDefinition):
            node.name.name = own.setdefault(node.name.name, node.name.name + AS_DEFINED)


class _Evaluator(ValueResolver):
    """Each method returns a value, and its type as the importer names it. It is strict except in angles."""

    def visit_Identifier(self, node: ast.Identifier) -> Any:
        symbol = self._context.symbol_table.get(node.name, node)
        if symbol is not None and isinstance(symbol.definer, ast.ForInLoop) and not self._strict:
            return _typed(float(symbol.data))  # Qiskit writes `rx(i/2)`, and does not mean it to round.
        if symbol is not None and symbol.data is None:
            raise ConversionError(
                f"`{node.name}` was set under a measured condition, which is not supported", node
            )
        return super().visit_Identifier(node)

    def _index_collection(
        self, collection: Any, collection_type: Any, indexer: Any, base: ast.QASMNode
    ) -> Any:
        if isinstance(collection, expr.Expr) and isinstance(indexer, list) and len(indexer) == 1:
            return _typed(expr.index(collection, self.visit(indexer[0])[0]))
        return super()._index_collection(collection, collection_type, indexer, base)

    def visit_UnaryExpression(self, node: ast.UnaryExpression) -> Any:
        value, name = self.visit(node.expression)[0], node.op.name
        if not _is_measured(value):
            negate = operator.not_ if name == "!" or isinstance(value, bool) else operator.invert
            return _typed(-value if name == "-" else negate(value))
        if name == "-":
            raise ConversionError("`-` is not supported on measured bits", node)
        return _typed(expr.logic_not(_lift(value)) if name == "!" else expr.bit_not(_lift(value)))

    def visit_BinaryExpression(self, node: ast.BinaryExpression) -> Any:
        left, right, name = self.visit(node.lhs)[0], self.visit(node.rhs)[0], node.op.name
        on_known, on_measured = _OPERATORS[name]
        if not (_is_measured(left) or _is_measured(right)):
            if name in ("**", "<<") and isinstance(left, int) and abs(right) > MAX_INTEGER_BITS:
                raise ConversionError("this integer is too large", node)
            return _typed(on_known(left, right))
        if on_measured is None:
            raise ConversionError(f"`{name}` is not supported on measured bits", node)
        left, right = _lift(left), _lift(right)
        has_bit = Bool() in (left.type, right.type)
        if name in ("&&", "||") or (left.type == right.type == Bool() and name in ("&", "|", "^")):
            return _typed(on_measured(left, right))
        if name in ("<<", ">>") and not has_bit and not isinstance(left, expr.Value):
            return _typed(on_measured(left, right))  # A register keeps its width.
        may_grow = name == "<<" or (has_bit and name in ("+", "*"))
        width = max(_width(left), _width(right), INTEGER_BITS if may_grow else 1)
        return _typed(on_measured(expr.cast(left, Uint(width)), expr.cast(right, Uint(width))))

    def visit_FunctionCall(self, node: ast.FunctionCall) -> Any:
        name, values = node.name.name, [self.visit(argument)[0] for argument in node.arguments]
        if len(values) == 1 and isinstance(values[0], ParameterExpression) and hasattr(values[0], name):
            return _typed(getattr(values[0], name)())
        if name not in _FUNCTIONS or any(map(_is_measured, values)):
            raise ConversionError(f"this call of `{name}` is not supported", node)
        return _typed(_FUNCTIONS[name](*values))

    def visit_Cast(self, node: ast.Cast) -> Any:
        return _typed(self.cast(self.visit(node.argument)[0], node.type))

    def cast(self, value: Any, kind: ast.ClassicalType) -> Any:
        size = getattr(kind, "size", None) and self.visit(kind.size)[0]  # type: ignore[attr-defined]
        refusals.check_qubit_count(size or 0)
        if isinstance(kind, ast.BoolType) or (isinstance(kind, ast.BitType) and not size):
            return expr.cast(_lift(value), Bool()) if _is_measured(value) else bool(value)
        if isinstance(kind, ast.IntType | ast.UintType | ast.BitType):
            if _is_measured(value):
                return expr.cast(_lift(value), Uint(size or max(INTEGER_BITS, _width(_lift(value)))))
            is_signed = isinstance(kind, ast.IntType)
            if size and is_signed and not -(2 ** (size - 1)) <= int(value) < 2 ** (size - 1):
                raise ConversionError(f"{int(value)} does not fit an int[{size}]: make it wider", kind)
            return int(value) % 2**size if size and not is_signed else int(value)
        if isinstance(kind, ast.FloatType | ast.AngleType) and not _is_measured(value):
            return float(value) % math.tau if isinstance(kind, ast.AngleType) else float(value)
        raise ConversionError("a value of this type is not supported here", kind)


class _Importer(ConvertVisitor):
    def __init__(self) -> None:
        super().__init__()
        self._repeats = 1  # How often the loops around the present statement run.
        self._variables: set[Symbol] = set()  # Other than bits.
        self._assigned: list[Symbol] = []  # Those, in the order of their assignments.

    def visit(self, node: ast.QASMNode, context: State = None) -> State:
        try:
            return super().visit(node, context)
        except refusals.Refusal as refusal:
            refusal.line = refusal.line or (node.span.start_line if node.span else None)
            raise
        except (ArithmeticError, TypeError, ValueError, IndexError, QiskitError) as error:
            raise ConversionError(str(getattr(error, "message", error)), node) from error

    def _resolve_generic(self, node: ast.Expression, context: State, strict: bool) -> Any:
        return _Evaluator(context, strict).resolve(node)

    def _value(self, node: Any, context: State) -> Any:
        return _Evaluator(context).resolve(node)[0]

    def _run(self, block: Sequence[Any], context: State, *symbols: Symbol) -> None:
        with LocalScope(context) as inner:
            for symbol in symbols:
                context.symbol_table.insert(symbol)
            for statement in block:
                self.visit(statement, inner)

    def _run_branch(self, block: Sequence[Any], context: State) -> None:
        """Under a condition on measured bits. What it assigns to a variable is unknown afterwards."""
        first = len(self._assigned)
        self._run(block, context)
        for symbol in self._assigned[first:]:
            symbol.data = None

    def visit_Include(self, node: ast.Include, context: State) -> State:
        super().visit_Include(node, context)
        context.symbol_table.get("id").data = IGate  # The importer makes it a `u`, which has other noise.
        return context

    def visit_QubitDeclaration(self, node: ast.QubitDeclaration, context: State) -> State:
        if node.size is not None:
            refusals.check_qubit_count(context.circuit.num_qubits + self._value(node.size, context))
        return super().visit_QubitDeclaration(node, context)

    def visit_ConstantDeclaration(self, node: ast.ConstantDeclaration, context: State) -> State:
        value = _Evaluator(context).cast(self._value(node.init_expression, context), node.type)
        if _is_measured(value):
            raise ConversionError("a constant cannot depend on measured bits", node)
        context.symbol_table.insert(Symbol(node.identifier.name, *_typed(value), context.scope, node))
        return context

    def visit_ClassicalDeclaration(self, node: ast.ClassicalDeclaration, context: State) -> State:
        given = node.init_expression
        if isinstance(node.type, ast.BitType):
            if node.type.size is not None:
                refusals.check_qubit_count(context.circuit.num_clbits + self._value(node.type.size, context))
            if given is None or isinstance(given, ast.QuantumMeasurement):
                return super().visit_ClassicalDeclaration(node, context)
            super().visit_ClassicalDeclaration(dataclasses.replace(node, init_expression=None), context)
        else:
            symbol = Symbol(node.identifier.name, *_typed(0), context.scope, node)
            context.symbol_table.insert(symbol)
            self._variables.add(symbol)
        self._assign(node.identifier, 0 if given is None else self._value(given, context), context)
        return context

    def visit_ClassicalAssignment(self, node: ast.ClassicalAssignment, context: State) -> State:
        value = node.rvalue
        if node.op.name != "=":
            value = ast.BinaryExpression(ast.BinaryOperator[node.op.name[:-1]], node.lvalue, value)  # type: ignore[arg-type]
        self._assign(node.lvalue, self._value(value, context), context)
        return context

    def _assign(self, target: Any, value: Any, context: State) -> None:
        symbol = context.symbol_table.get(target.name, target) if isinstance(target, ast.Identifier) else None
        if symbol not in self._variables:
            bits = self._resolve_carg(target, context)
            kind = _lift(bits).type
            context.circuit.store(bits, expr.cast(_lift(value), kind))
            return
        self._assigned.append(symbol)
        value = _Evaluator(context).cast(value, symbol.definer.type)
        if _is_measured(value):  # The variable must keep its value if the bits are measured again.
            value = context.circuit.add_var(context.unique_name("variable"), value)
        symbol.data, symbol.type = _typed(value)

    def visit_ForInLoop(self, node: ast.ForInLoop, context: State) -> State:
        values = self._value(node.set_declaration, context)
        if isinstance(values, slice):
            values = range(values.start, values.stop, 1 if values.step is None else values.step)
        if not isinstance(values, range | tuple):
            raise ConversionError("a loop is not supported but over a range or a set of integers", node)
        outer_repeats, self._repeats = self._repeats, self._repeats * len(values)
        refusals.check_gate_count(self._repeats)
        if _is_same_each_time(node):
            super().visit_ForInLoop(node, context)
        else:
            for value in values:
                self._run(
                    node.block, context, Symbol(node.identifier.name, *_typed(value), Scope.LOCAL, node)
                )
        self._repeats = outer_repeats
        return context

    def visit_WhileLoop(self, node: ast.WhileLoop, context: State) -> State:
        raise refusals.unknown_length("while")

    def visit_BreakStatement(self, node: ast.BreakStatement, context: State) -> State:
        raise refusals.unknown_length("break")

    def visit_ContinueStatement(self, node: ast.ContinueStatement, context: State) -> State:
        raise refusals.unknown_length("continue")

    def visit_BranchingStatement(self, node: ast.BranchingStatement, context: State) -> State:
        condition = self._value(node.condition, context)
        if not _is_measured(condition):
            self._run(node.if_block if condition else node.else_block, context)
            return context
        with context.circuit.if_test(expr.cast(_lift(condition), Bool())) as otherwise:
            self._run_branch(node.if_block, context)
        if node.else_block:
            with otherwise:
                self._run_branch(node.else_block, context)
        return context

    def visit_SwitchStatement(self, node: ast.SwitchStatement, context: State) -> State:
        target = self._value(node.target, context)
        cases = [([self._value(each, context) for each in values], body) for values, body in node.cases]
        cases += [([CASE_DEFAULT], node.default)] if node.default else []
        if not _is_measured(target):
            chosen = (body.statements for values, body in cases if target in values or CASE_DEFAULT in values)
            self._run(next(chosen, []), context)
            return context
        with context.circuit.switch(_lift(target)) as case:
            for values, body in cases:
                with case(*values):
                    self._run_branch(body.statements, context)
        return context


def _is_same_each_time(loop: ast.ForInLoop) -> bool:
    """Does the body neither use the loop's index nor change a variable? Then it is converted only once."""

    class Search(QASMVisitor[None]):
        is_same = True

        def generic_visit(self, node: ast.QASMNode, context: None = None) -> None:
            is_index = isinstance(node, ast.Identifier) and node.name == loop.identifier.name
            # The visitor does not look into the cases of a switch, nor into the indices of an operand.
            if is_index or isinstance(node, ast.ClassicalAssignment | ast.SwitchStatement):
                self.is_same = False
            for index in getattr(node, "indices", ()):
                for part in index if isinstance(index, list) else [index]:
                    self.visit(part)
            super().generic_visit(node, context)

    search = Search()
    for statement in loop.block:
        search.visit(statement)
    return search.is_same


def _is_measured(value: Any) -> bool:
    return isinstance(value, Clbit | ClassicalRegister | list | expr.Expr)


def _typed(value: Any) -> tuple[Any, Any]:
    if isinstance(value, int):
        if value.bit_length() > MAX_INTEGER_BITS:
            raise OverflowError("this integer is too large")
        return value, types.Int(const=True)
    if isinstance(value, float):
        return value, types.Float(const=True)
    if isinstance(value, ParameterExpression):
        return value, types.Angle()
    if not isinstance(value, expr.Expr):
        raise TypeError("this is not a real number")
    return value, types.Bool(const=False)  # The importer takes this type for no size, index or angle.


def _lift(value: Any) -> Any:
    """As one of Qiskit's expressions. A slice of a register is a list of bits."""
    if not isinstance(value, list):
        return expr.lift(value)
    parts = (expr.shift_left(expr.cast(bit, Uint(len(value))), place) for place, bit in enumerate(value))
    return functools.reduce(expr.bit_or, parts)


def _width(value: Any) -> int:
    return int(getattr(value.type, "width", 1))
