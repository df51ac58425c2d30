"""A Hamiltonian as the command line takes it: a file of terms, formulas for its drives, and times."""

import ast
import math
from collections.abc import Sequence
from decimal import Decimal
from pathlib import Path
from typing import Any

from bondchain.errors import BadInput
from bondchain.frontend.text_files import read_observables
from bondchain.hamiltonians.terms import Drive
from bondchain.readout.request import MAX_POINTS

_NAMES = {name: getattr(math, name) for name in ("sin", "cos", "tan", "tanh", "exp", "log", "sqrt", "pi")}
_NAMES |= {"abs": abs, "min": min, "max": max}
# Not ~, which is "not" to NumPy but -1 or -2 to Python; nor `is`, which may tell equal numbers apart.
_SYNTAX = (
    *(
        ast.Expression,
        ast.BinOp,
        ast.UnaryOp,
        ast.Compare,
        ast.Call,
        ast.operator,
        ast.UAdd,
        ast.USub,
        ast.Not,
    ),
    *(ast.Lt, ast.LtE, ast.Gt, ast.GtE, ast.Eq, ast.NotEq),
)


def read_hamiltonian(path: Path, drives: Sequence[str] = ()) -> list[Any]:
    """All its lines are added up. "NAME = FORMULA" drives those that begin with that name."""
    formulas = {name.strip(): formula for name, _, formula in (each.partition("=") for each in drives)}
    lines = [
        (name.strip(), terms) for name, _, terms in (each.rpartition("=") for each in read_observables(path))
    ]
    if len(formulas) < len(drives) or formulas.keys() - {name for name, _ in lines if name}:
        raise BadInput(
            f"each --drive must name lines of {path}, and no other may name the same.",
            'for the line "field = X0 + X1", write --drive "field = 0.8 * sin(3 * t)".',
        )
    functions = {name: _as_function(formula) for name, formula in formulas.items()}
    return [(terms, functions[name]) if name in functions else terms for name, terms in lines]


def _as_function(formula: str) -> Drive:
    try:
        tree = ast.parse(formula.strip().replace("^", "**"), mode="eval")
        for node in ast.walk(tree):
            if isinstance(node, ast.Constant) and isinstance(node.value, int | float):
                node.value = float(node.value)  # A power of integers might never end.
            elif not (isinstance(node, (*_SYNTAX, ast.Load)) or getattr(node, "id", "") in (*_NAMES, "t")):
                raise SyntaxError
    except (SyntaxError, ValueError, OverflowError, RecursionError):
        fix = f"write it with t, numbers, + - * / ^ < >, and {', '.join(_NAMES)}."
        raise BadInput(f"the drive {formula.strip()[:60]!r} makes no sense.", fix) from None
    code = compile(tree, "drive", "eval")
    return lambda time: eval(code, {"__builtins__": {}, **_NAMES, "t": time})


def parse_times(text: str) -> list[float]:
    """Numbers with commas between them, or FIRST:LAST:SPACING."""
    try:
        if ":" not in text:
            return list(map(float, text.split(",")))
        first, last, spacing = map(Decimal, text.split(":"))
        count, rest = divmod(last - first, spacing)
        if rest or not 0 <= count < MAX_POINTS:
            raise ValueError
        return [float(first + at * spacing) for at in range(int(count) + 1)]
    except (ValueError, ArithmeticError):
        fix = f"write 0.5,1,2; or 0:4:0.5 whose spacing ends just at 4. Give at most {MAX_POINTS:,} times."
        raise BadInput(f"the times cannot be {text[:60]!r}.", fix) from None
