"""The angles of a gate call, such as `(-#*pi/#, theta)`, evaluated for many calls at once."""

import ast
import functools
import itertools
import math
import operator
import re
from collections.abc import Callable, Mapping

import numpy as np

from bondchain.circuit.readers.functions import FUNCTIONS, power
from bondchain.mps.tensor import Array
from bondchain.system.parser_race import despite_parser_race

INTEGER, REAL = "\x01", "\x02"  # What the scanner leaves where a number was.

_TOKEN = re.compile(rf"[{INTEGER}{REAL}]|\w+")
_ALLOWED = re.compile(rf"(?:[\w {INTEGER}{REAL}+\-/^(),]|\*(?!\*))*")
_OPERATORS: dict[type, Callable[..., Array]] = {
    ast.Add: operator.add,
    ast.Sub: operator.sub,
    ast.Mult: operator.mul,
    ast.Div: operator.truediv,
    ast.USub: operator.neg,
    ast.UAdd: operator.pos,
}
_CONSTANTS = {
    2: {"pi": math.pi},
    3: {"pi": math.pi, "π": math.pi, "tau": math.tau, "τ": math.tau, "euler": math.e},
}


class Unusual(Exception):
    """This may or may not be valid OpenQASM: it is left to Qiskit. `call` says which of the calls at hand."""

    def __init__(self, call: int = 0) -> None:
        self.call = call


class Angles:
    """A parsed list of expressions. Python's parser does the work, once every token is renamed."""

    def __init__(self, text: str, version: int) -> None:
        self._version, self._tokens = version, _TOKEN.findall(text)
        # Token i is renamed `_i`. If it is a number, `_columns[i]` says which of the statement's it is.
        columns = itertools.accumulate((token in (INTEGER, REAL) for token in self._tokens), initial=0)
        *self._columns, self.number_count = columns
        if not _ALLOWED.fullmatch(text) or text.rstrip().endswith(","):
            raise Unusual
        names = (f" _{index} " for index in itertools.count())
        renamed = _TOKEN.sub(lambda _: next(names), text).replace("^", "**")
        try:
            tree = despite_parser_race(lambda: ast.parse(f"[{renamed}]", mode="eval")).body
        except (SyntaxError, RecursionError, MemoryError):
            raise Unusual from None
        assert isinstance(tree, ast.List)
        self._trees = tree.elts
        self.names = {token for token in self._tokens if token not in (INTEGER, REAL)}
        self.names -= {*_CONSTANTS[version], *FUNCTIONS}  # What is left must be parameters.

    def __len__(self) -> int:
        return len(self._trees)

    def evaluate(self, numbers: Array, parameters: Mapping[str, Array], count: int) -> Array:
        """angles[call, :], from numbers[call, :] (or one row for all) and a column for each parameter."""

        def value(node: ast.expr) -> Array:
            found = rounded(node)
            if self._version == 3 and (is_large := abs(found) >= 2**53).any() and self._is_whole(node):
                raise Unusual(int(is_large.argmax()))  # OpenQASM 3 keeps all digits of an integer.
            return found

        def rounded(node: ast.expr) -> Array:
            match node:
                case ast.Name(name) if (token := self._token(name)) in (INTEGER, REAL):
                    return numbers[:, self._columns[int(name[1:])]]
                case ast.Name(name) if (token := self._token(name)) in parameters:
                    return parameters[token]
                case ast.Name(name) if (token := self._token(name)) in _CONSTANTS[self._version]:
                    return np.array([_CONSTANTS[self._version][token]])
                case ast.UnaryOp(op, operand):
                    return _OPERATORS[type(op)](value(operand))
                case ast.BinOp(_, ast.Div()) if self._version == 3 and self._is_whole(node):
                    raise Unusual  # OpenQASM 3 rounds this down.
                case ast.BinOp(left, op, right) if type(op) in _OPERATORS:
                    return _OPERATORS[type(op)](value(left), value(right))
                case ast.BinOp(left, ast.Pow(), right) if self._version == 2:
                    return _finite(power(value(left), value(right)))
                case ast.Call(ast.Name(name), [argument], []) if self._token(name) in FUNCTIONS:
                    return _finite(FUNCTIONS[self._token(name)](value(argument)))
            raise Unusual

        angles = np.empty((count, len(self._trees)))
        for column, tree in enumerate(self._trees):
            angles[:, column] = value(tree)
        return angles

    def _token(self, name: str) -> str:
        return str(self._tokens[int(name[1:])])

    def _is_whole(self, tree: ast.expr) -> bool:
        return all(self._token(node.id) == INTEGER for node in ast.walk(tree) if isinstance(node, ast.Name))


parse_angles = functools.lru_cache(maxsize=1024)(Angles)


def _finite(numbers: Array) -> Array:
    """NaN for what has overflowed or is undefined, so that no later division can hide it."""
    return np.where(np.isfinite(numbers), numbers, np.nan)
