"""Whether one condition on a program's bits implies one of some others. No such bit is written twice."""

from collections.abc import Sequence
from itertools import compress, product

from bondchain.circuit.dynamic.events import bits_in
from bondchain.mps.dynamic.expressions import Expression, Formula, evaluate

MOST_BITS = 6  # All their values are tried, and that for each read of a bit.


def implies_any(given: Expression, others: Sequence[Expression]) -> bool:
    """False also where it would take long to tell."""
    facts = _conjuncts(given)
    remainders = [_conjuncts(other) - facts for other in others]
    bits: set[int] = set()
    cases = [parts for parts in remainders if _add_bits(bits, parts)]
    premises = [fact for fact in sorted(facts, key=repr) if bits & bits_in(fact) and _add_bits(bits, {fact})]
    return all(
        any(all(evaluate(part, ones) for part in parts) for parts in cases)
        for ones in (set(compress(bits, values)) for values in product((0, 1), repeat=len(bits)))
        if all(evaluate(fact, ones) for fact in premises)
    )


def _conjuncts(condition: Expression) -> set[Expression]:
    """It holds if all of these do. Only the last digit of an operand counts in such a formula."""
    if isinstance(condition, Formula) and (condition.operator, condition.width) == ("&", 1):
        return set().union(*map(_conjuncts, condition.operands))
    return {Formula("&", (condition, 1), 1)}


def _add_bits(bits: set[int], parts: set[Expression]) -> bool:
    """Add those that the parts read, unless there would be too many."""
    more = bits.union(*map(bits_in, parts))
    if fits := len(more) <= MOST_BITS:
        bits |= more
    return fits
