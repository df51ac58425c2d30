"""A circuit's classical bits and variables, and Qiskit's expressions on them, in the program's terms."""

from collections.abc import Hashable, Mapping
from typing import Any

from qiskit.circuit import ClassicalRegister, Clbit
from qiskit.circuit.classical import expr
from qiskit.circuit.classical.types import Bool, Uint

from bondchain.circuit.dynamic.events import NEVER_WRITTEN, bits_in
from bondchain.circuit.readers.implication import implies_any
from bondchain.circuit.refusals import Refusal
from bondchain.mps.dynamic.expressions import MAX_WIDTH, Expression, Formula, Register, evaluate, is_sound

_OPERATORS = {
    "BIT_AND": "&", "BIT_OR": "|", "BIT_XOR": "^", "LOGIC_AND": "&", "LOGIC_OR": "|",
    "EQUAL": "==", "NOT_EQUAL": "!=", "LESS": "<", "LESS_EQUAL": "<=",
    "GREATER": "<", "GREATER_EQUAL": "<=",  # Their operands are exchanged.
    "SHIFT_LEFT": "<<", "SHIFT_RIGHT": ">>", "ADD": "+", "SUB": "-", "MUL": "*", "DIV": "/",
}  # fmt: skip
KEPT_GUARDS = 8  # Of each cell. Forgetting one can only refuse a sound stage: see results/past.py.
_TOO_LARGE = Refusal("a classical expression is too wide or too deep.", "store its parts in bits first.")

# A *cell* is one bit of a circuit's memory: the number of a classical bit, or a variable and a digit.
Cell = Hashable


def formula(name: str, *operands: Expression, width: int = 1) -> Expression:
    """A formula of constants is worked out at once. A chain such as a ^ b ^ c stays flat."""
    first = operands[0]
    if isinstance(first, Formula) and (first.operator, first.width) == (name, width):
        operands = *first.operands, *operands[1:]
    whole = Formula(name, operands, width)
    return evaluate(whole, set()) if all(isinstance(operand, int) for operand in operands) else whole


def both(outer: Expression, inner: Expression) -> Expression:
    """The condition that both of these hold. Each must have the value 0 or 1."""
    if 0 in (outer, inner):
        return 0
    if isinstance(outer, int) or isinstance(inner, int):
        return inner if outer == 1 else outer
    return formula("&", outer, inner)


def either(first: Expression, second: Expression) -> Expression:
    return second if first == 0 else formula("|", first, second)


def negated(condition: Expression) -> Expression:
    return formula("==", condition, 0)


def digit(value: Expression, place: Expression) -> Expression:
    if isinstance(value, Register) and isinstance(place, int):
        return register(value.bits[place : place + 1])
    return formula(">>", value, place)


def register(bits: tuple[int, ...]) -> Expression:
    while bits and bits[-1] == NEVER_WRITTEN:
        bits = bits[:-1]
    return Register(bits) if bits else 0


def checked_bits(condition: Expression) -> set[int]:
    """The bits that it reads, if a program can hold it."""
    if not is_sound(condition):
        raise _TOO_LARGE
    return bits_in(condition)


class Memory:
    """Which of the program's bits each cell holds at present. `bit_of` gives Qiskit's bits their numbers."""

    def __init__(self) -> None:
        self.bits: dict[Cell, int] = {}
        self.constants = {NEVER_WRITTEN: 0}  # The bits whose values are known beforehand.
        self.sampled_bits: set[int] = set()  # Those of the measurements that are known to be final.
        self.surely_written: list[set[Cell]] = [set()]  # In the circuit, and in each open branch.
        self.read_first: set[Cell] = set()  # Those that may have been read before they were written.
        self.guard: Expression = 1  # The condition on all that is added now.
        self._written_if: dict[Cell, list[Expression]] = {}  # The guards of its last writes, newest first.
        self._holders: dict[int, Cell] = {}

    def hold(self, cell: Cell, bit: int) -> None:
        self.bits[cell], self._holders[bit] = bit, cell

    def note_write(self, cell: Cell) -> None:
        self.surely_written[-1].add(cell)
        self._written_if[cell] = [self.guard, *self._written_if.get(cell, ())][:KEPT_GUARDS]

    def _note_reads(self, cells: list[Cell]) -> None:
        for cell in set(cells).difference(*self.surely_written) - self.read_first:
            if cell not in self._written_if or not implies_any(self.guard, self._written_if[cell]):
                self.read_first.add(cell)
            else:
                self.surely_written[-1].add(cell)

    def cells_in(self, value: Expression) -> list[Cell]:
        return [self._holders[bit] for bit in bits_in(value)]

    def register_of(self, cells: list[Cell]) -> Expression:
        """As the program's events see them. A sample is drawn only after those, so to them it is 0."""
        bits = (self.bits.get(cell, NEVER_WRITTEN) for cell in cells)
        return register(tuple(NEVER_WRITTEN if bit in self.sampled_bits else bit for bit in bits))

    def value_of(self, cells: list[Cell]) -> Expression:
        """The same, but as a number if they are all known."""
        value = self.register_of(cells)
        if isinstance(value, Register) and all(bit in self.constants for bit in value.bits):
            return sum(self.constants[bit] << place for place, bit in enumerate(value.bits))
        return value

    def copied_cells(self, node: Any, bit_of: Mapping[Clbit, int]) -> dict[int, Cell] | None:
        """The cell of each digit that is not 0, if the expression only picks and joins cells. Else None."""
        found: dict[int, Cell] = {}
        # Each part, with the place to which its digit 0 goes, and those that it can reach.
        waiting = [(node, 0, range(_width(node)))]
        while waiting:
            node, first, places = waiting.pop()
            places = range(max(places.start, first), min(places.stop, first + _width(node)))
            match node:
                case expr.Var():
                    cells = self.cells(node, bit_of)
                    if not found.keys().isdisjoint(places):
                        return None
                    found.update((place, cells[place - first]) for place in places)
                case expr.Cast() if node.type != Bool() or _width(node.operand) == 1:
                    waiting.append((node.operand, first, places))
                case expr.Index(index=expr.Value(value=index)):
                    waiting.append((node.target, first - index, places))
                case expr.Binary(op=expr.Binary.Op.SHIFT_LEFT, right=expr.Value(value=shift)):
                    waiting.append((node.left, first + shift, places))
                case expr.Binary(op=expr.Binary.Op.BIT_OR):
                    waiting += (node.left, first, places), (node.right, first, places)
                case _:
                    return None
        return found

    def cells(self, node: Any, bit_of: Mapping[Clbit, int]) -> list[Cell]:
        """Of a bit, a register, a variable, or one digit of those."""
        if isinstance(node, expr.Index) and isinstance(node.index, expr.Value):
            if cells := self.cells(node.target, bit_of)[node.index.value :][:1]:
                return cells
        elif isinstance(node, expr.Var):
            width = _width(node)
            if node.standalone:
                return [(node.var, place) for place in range(width)]
            bits = list(node.var) if isinstance(node.var, ClassicalRegister) else [node.var]
            if all(bit in bit_of for bit in bits):
                return [bit_of[bit] for bit in bits]
        raise Refusal("it is not clear beforehand which classical bit is meant.", "name the bit itself.")

    def condition(self, node: Any, bit_of: Mapping[Clbit, int]) -> Expression:
        """From an expression, or from the pair of a bit or register and its value."""
        if isinstance(node, tuple):
            return formula("==", self.translate(expr.lift(node[0]), bit_of), int(node[1]))
        return self.translate(node, bit_of)

    def translate(self, node: Any, bit_of: Mapping[Clbit, int]) -> Expression:
        chain = []  # A parity of many bits nests to the left, too deeply for recursion.
        while isinstance(node, expr.Binary):
            chain.append((node.op.name, _width(node), self.translate(node.right, bit_of)))
            node = node.left
        value = self._translate_other(node, bit_of)
        for name, width, right in reversed(chain):
            operands = (right, value) if name.startswith("GREATER") else (value, right)
            value = formula(_OPERATORS[name], *operands, width=width)
        return value

    def _translate_other(self, node: Any, bit_of: Mapping[Clbit, int]) -> Expression:
        width = _width(node)
        if isinstance(node, expr.Value):
            return int(node.value)
        if isinstance(node, expr.Var):
            cells = self.cells(node, bit_of)
            self._note_reads(cells)
            return self.value_of(cells)
        if isinstance(node, expr.Index):
            return digit(self.translate(node.target, bit_of), self.translate(node.index, bit_of))
        operand, all_ones = self.translate(node.operand, bit_of), (1 << width) - 1
        if isinstance(node, expr.Unary) and node.op.name in ("BIT_NOT", "LOGIC_NOT"):
            return formula("^", operand, all_ones, width=width)
        if not isinstance(node, expr.Cast):
            raise Refusal(f"the classical expression {node} is not supported.", "write it in another way.")
        if _width(node.operand) <= width:
            return operand
        if node.type == Bool():
            return formula("!=", operand, 0)
        return formula("&", operand, all_ones, width=width)


def _width(node: Any) -> int:
    if not isinstance(node.type, Bool | Uint):
        raise Refusal(
            f"a classical expression has the type {node.type}.", "use only bits and unsigned integers."
        )
    if (width := getattr(node.type, "width", 1)) > MAX_WIDTH:
        raise _TOO_LARGE
    return int(width)
