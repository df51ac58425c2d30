"""Implications between random conditions, against all values of their bits."""

from functools import reduce
from random import Random

from bondchain.circuit.readers.classical import both, formula, negated
from bondchain.circuit.readers.implication import implies_any
from bondchain.mps.dynamic.expressions import Register, evaluate

BITS = range(1, 9)
ALL_VALUES = [{bit for bit in BITS if 2 * number >> bit & 1} for number in range(2 ** len(BITS))]


def condition(rng):
    bits = Register(tuple(rng.sample(BITS, rng.randint(1, 3))))
    return formula(rng.choice(["==", "<", "&", "^"]), bits, rng.randrange(4))


def test_no_implication_is_claimed_that_does_not_hold():
    rng, claimed_count = Random(1), 0
    for _ in range(500):
        parts = [condition(rng) for _ in range(4)]
        parts += list(map(negated, parts))
        given, *others = (reduce(both, rng.sample(parts, rng.randint(1, 3))) for _ in range(4))
        if implies_any(given, others):
            claimed_count += 1
            for ones in ALL_VALUES:
                assert not evaluate(given, ones) or any(evaluate(other, ones) for other in others)
    assert 100 < claimed_count < 400
