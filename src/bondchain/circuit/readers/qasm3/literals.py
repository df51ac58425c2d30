"""Formulas of literals in Qiskit's exports.

Qiskit gives each literal a width, at which sums and the like wrap around, and its export leaves that out.
So `5 + 4` may be 1, though in a file by hand it is 9. But the width holds all the literals of the formula,
and is that of an operand beside it, or Qiskit would have written a cast. A formula that never wraps around
at the least such width has one meaning. Any other is refused.
"""

import math

from bondchain.circuit.readers.qasm3.arithmetic import BITWISE, SHIFTS
from bondchain.circuit.readers.qasm3.values import Sort, Typed, unsupported
from bondchain.circuit.refusals import Refusal

_MAY_WRAP = ("+", "-", "*", "<<")
_OF_ONE_TYPE = ("+", "-", "*", "/", *BITWISE)  # In Qiskit, both operands have the type of the result.
_COMPARISONS = ("==", "!=", "<", "<=", ">", ">=")


def has_no_width(value: Typed) -> bool:
    return value.is_literal or value.least_width > 0


def with_widths(name: str, left: Typed, right: Typed, result: Typed) -> Typed:
    """The result of this operator. If it takes its type from literals, it has no width either."""
    if name in SHIFTS:
        check_fits(right)
        is_formula = has_no_width(left) and _may_be_qiskits(right)
        return _formula(name, result, left) if is_formula else result
    if name in ("&&", "||"):
        check_fits(right)
    elif not (has_no_width(left) and has_no_width(right)):
        check_fits(left, beside=right)
        check_fits(right, beside=left)
        if name in _OF_ONE_TYPE and any(each.is_measured and each.least_width for each in (left, right)):
            return _formula(name, result, left if left.least_width else right)
    elif name in _COMPARISONS:
        check_fits(_formula(name, result, left, right))
    elif name in _OF_ONE_TYPE:
        return _formula(name, result, left, right)
    return result


def check_fits(value: Typed, beside: Typed | None = None) -> None:
    if beside and not _may_be_qiskits(beside):
        return
    if value.needed_width > max(value.least_width, (beside.width or 0) if beside else 0):
        raise _may_overflow()


def _may_be_qiskits(value: Typed) -> bool:
    """It writes no `int` variables into its expressions."""
    is_unsigned = value.sort in (Sort.BOOL, Sort.BIT) or (value.sort is Sort.UINT and bool(value.width))
    return is_unsigned or has_no_width(value)


def _formula(name: str, result: Typed, *operands: Typed) -> Typed:
    """It is measured only if a literal was shifted by measured bits."""
    least = max(each.least_width or each.data.bit_length() or 1 for each in operands)
    needed = max(each.needed_width for each in operands)
    if not result.is_measured:
        needed = max(needed, result.data.bit_length() if result.data >= 0 else math.inf)
    elif name in _MAY_WRAP:
        raise _may_overflow()
    return result._replace(is_literal=not result.is_measured, least_width=least, needed_width=needed)


def _may_overflow() -> Refusal:
    what = "a formula of literals that may overflow their width, which Qiskit leaves out,"
    return unsupported(what, "write its value, or cast its literals, as to uint[8].")
