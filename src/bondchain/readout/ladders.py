"""Products of ladder operators, as sums of Pauli strings with complex weights.

    S+3     |0><1| on qubit 3, which is (X + iY) / 2. It raises Z, since |0> is the spin that points up.
    S-3     |1><0|
    n3      |1><1|
    c3      Z0 Z1 Z2 |0><1|. It takes a fermion from mode 3, by Jordan and Wigner: |1> is occupied.
    c+3     Its adjoint. It may also be written c†3.

The strings of one product differ only in an X or a Y here and there, so they share nearly all the work of
reading them: see pauli_strings.py.

But k such factors make 2^k strings. A product that stays *whole* is one string, with these further letters:

    n  |1><1|        h  |0><0|        +  |0><1|        -  |1><0|        j  -i |0><1|

Every string stands for its Hermitian part. So a product that flips qubits is two strings: with + as its first
flip for the real part, and with j there for the imaginary part.
"""

import re
from collections import defaultdict
from collections.abc import Iterable
from functools import cache

import numpy as np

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

MATRICES: dict[str, list[list[complex]]] = {
    "I": [[1, 0], [0, 1]],
    "X": [[0, 1], [1, 0]],
    "Y": [[0, -1j], [1j, 0]],
    "Z": [[1, 0], [0, -1]],
    "n": [[0, 0], [0, 1]],
    "h": [[1, 0], [0, 0]],
    "+": [[0, 1], [0, 0]],
    "-": [[0, 0], [1, 0]],
    "j": [[0, -1j], [0, 0]],
}
_AS_FACTORS = {"h": ("S+", "S-"), "+": ("S+",), "-": ("S-",), "j": ("S+",)}
_ADJOINT_FLIPS = {"+": "-", "-": "+", "j": "-"}  # That of j is i times this.
MOST_LOCAL_FACTORS = 2  # A product with no more may lie on one pair of sites, where only Paulis are read.

String = tuple[tuple[int, str], ...]


def pauli_terms(factors: Iterable[tuple[int, str]]) -> list[tuple[complex, String]]:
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


def whole_terms(factors: Iterable[tuple[int, str]]) -> list[tuple[complex, String]]:
    """As `pauli_terms`, but in at most four strings."""
    weight, string = _multiplied(factors)
    if sum(letter not in "XYZ" for _, letter in string) <= MOST_LOCAL_FACTORS:
        few = [(qubit, name) for qubit, letter in string for name in _AS_FACTORS.get(letter, (letter,))]
        return [(weight * factor, each) for factor, each in pauli_terms(few)]
    flips = [at for at, (_, letter) in enumerate(string) if letter in _ADJOINT_FLIPS]
    if not flips:
        return [(weight, string)]
    qubit, first_flip = string[at := flips[0]]
    sign, real = (1, string) if first_flip == "+" else (-1, _flipped_back(string))
    return [(weight, real), (sign * 1j * weight, (*real[:at], (qubit, "j"), *real[at + 1 :]))]


def readable_terms(weight: float, string: String) -> list[tuple[float, String]]:
    """A whole product that has lost letters may have become short enough to be local."""
    if len(string) > MOST_LOCAL_FACTORS or not is_whole(string):
        return [(weight, string)]
    phase = -1j if any(letter == "j" for _, letter in string) else 1
    factors = [(qubit, name) for qubit, letter in string for name in _AS_FACTORS.get(letter, (letter,))]
    return [(weight * (phase * factor).real, each) for factor, each in pauli_terms(factors)]


def is_whole(string: String) -> bool:
    return any(letter not in "XYZ" for _, letter in string)


def plain_products(weight: complex, string: String) -> list[tuple[complex, String]]:
    """The Hermitian part that a string stands for, as a sum of the very products of their letters."""
    if (adjoint := _flipped_back(string)) == string:
        return [(weight, string)]
    has_j = any(letter == "j" for _, letter in string)
    return [(weight / 2, string), (weight / 2 * (1j if has_j else 1), adjoint)]


def _flipped_back(string: String) -> String:
    return tuple((qubit, _ADJOINT_FLIPS.get(letter, letter)) for qubit, letter in string)


def _multiplied(factors: Iterable[tuple[int, str]]) -> tuple[complex, String]:
    """The product as a number, times one letter on each qubit."""
    weight: complex = 1
    letters, zs = dict[int, str](), 0  # The Z of the fermions are a mask, to the right of all the letters.
    for qubit, name in factors:
        letter = "+" if _PARTS[name] is _RAISING else "-" if _PARTS[name] is _LOWERING else name
        factor, letters[qubit] = _times(letters.get(qubit, "I"), letter)
        weight *= -factor if zs >> qubit & 1 and letter in "XY+-" else factor
        zs ^= (1 << qubit) - 1 if name.startswith("c") else 0
    for qubit, letter in _letters(0, zs):
        factor, letters[qubit] = _times(letters.get(qubit, "I"), letter)
        weight *= factor
    return weight, tuple(sorted(each for each in letters.items() if each[1] != "I"))


@cache
def _times(left: str, right: str) -> tuple[complex, str]:
    product = np.array(MATRICES[left]) @ MATRICES[right]
    multiples = ((complex(factor), letter) for letter in MATRICES for factor in (0, *_POWERS_OF_MINUS_I))
    return next(each for each in multiples if (np.multiply(each[0], MATRICES[each[1]]) == product).all())


def most_letters(factors: Iterable[tuple[int, str]]) -> int:
    """In any one string of the product. The Z of the fermions cancel, but for those between each two."""
    factors = list(factors)
    modes = sorted((qubit for qubit, name in factors if name.startswith("c")), reverse=True)
    return len(factors) + sum(modes[::2]) - sum(modes[1::2])


def most_terms(factors: Iterable[tuple[int, str]]) -> int:
    return 1 << sum(len(_PARTS[name]) - 1 for _, name in factors)


def _letters(xs: int, zs: int) -> String:
    masks = {"X": xs & ~zs, "Y": xs & zs, "Z": zs & ~xs}
    found = (
        (one.start(), letter) for letter, mask in masks.items() for one in _ONE.finditer(bin(mask)[::-1])
    )
    return tuple(sorted(found))
