"""Products of ladder operators, as sums of Pauli strings with complex weights.

    S+3     |0><1| on qubit 3, which is (X + iY) / 2. It raises Z, since |0> is the spin that points up.
    S-3     |1><0|
    n3      |1><1|
    c3      Z0 Z1 Z2 |0><1|. It takes a fermion from mode 3, by Jordan and Wigner: |1> is occupied.
    c+3     Its adjoint. It may also be written c†3.

The strings of one product differ only in an X or a Y here and there, so they share nearly all the work of
reading them: see pauli_strings.py.
"""

import re
from collections import defaultdict
from collections.abc import Iterable

# Each operator is a sum of weight * X^x Z^z on its own qubit. These are the (x, z, weight).
_RAISING, _LOWERING = ((1, 0, 0.5), (1, 1, -0.5)), ((1, 0, 0.5), (1, 1, 0.5))
_PARTS: dict[str, tuple[tuple[int, int, complex], ...]] = {
    "I": ((0, 0, 1),),
    "X": ((1, 0, 1),),
    "Y": ((1, 1, 1j),),
    "Z": ((0, 1, 1),),
    "n": ((0, 0, 0.5), (0, 1, -0.5)),
    **dict.fromkeys(("S+", "c"), _RAISING),
    **dict.fromkeys(("S-", "c+", "c†"), _LOWERING),
}
_POWERS_OF_MINUS_I = 1, -1j, -1, 1j
_ONE = re.compile("1")


def pauli_terms(factors: Iterable[tuple[int, str]]) -> list[tuple[complex, tuple[tuple[int, str], ...]]]:
    """The product of these operators, each with its qubit, from left to right."""
    # A string is all its X to the left of all its Z. Each of the two is a mask, with a bit for each qubit.
    product: dict[tuple[int, int], complex] = {(0, 0): 1}
    for qubit, name in factors:
        earlier, product = product, defaultdict(complex)
        lower_modes = (1 << qubit) - 1 if name.startswith("c") else 0
        for (xs, zs), weight in earlier.items():
            for x, z, factor in _PARTS[name]:
                sign = -1 if x & zs >> qubit else 1
                product[xs ^ x << qubit, zs ^ z << qubit ^ lower_modes] += sign * weight * factor
    return [
        (weight * _POWERS_OF_MINUS_I[(xs & zs).bit_count() % 4], _letters(xs, zs))  # XZ is -iY.
        for (xs, zs), weight in product.items()
        if weight
    ]


def most_letters(factors: Iterable[tuple[int, str]]) -> int:
    """In any one string of the product. The Z of the fermions cancel, but for those between each two."""
    factors = list(factors)
    modes = sorted((qubit for qubit, name in factors if name.startswith("c")), reverse=True)
    return len(factors) + sum(modes[::2]) - sum(modes[1::2])


def most_terms(factors: Iterable[tuple[int, str]]) -> int:
    return 1 << sum(len(_PARTS[name]) - 1 for _, name in factors)


def _letters(xs: int, zs: int) -> tuple[tuple[int, str], ...]:
    masks = {"X": xs & ~zs, "Y": xs & zs, "Z": zs & ~xs}
    found = (
        (one.start(), letter) for letter, mask in masks.items() for one in _ONE.finditer(bin(mask)[::-1])
    )
    return tuple(sorted(found))
