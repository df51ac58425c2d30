import re

import pytest

from bondchain.reference.python_digest import ReachedCode, Sources

MAIN = '''"""Why."""
from bondchain import other
from bondchain.other import Box, check, scale

FIX = "raise the cap a little."
LIMIT, UNUSED = 3, 4
TABLE = {}
TABLE["a"] = 5
SPARE = 6


def root(x, box: "Box"):
    """It's "one"."""
    y = "# a", "ab,bc->ac"  # One.
    assert x, "no x"
    check(x, 7)
    if x > LIMIT:
        raise ValueError(f"{x}?")
    z = [x - item for item in TABLE.values()]
    total = scale(y, first=x, second=z) + box.used() + other.OFFSET + getattr(box, "by_name")()
    return total, f"there are {x} of them"
'''
OTHER = """OFFSET, WEIGHT = 8, 9
FAR = 10


def check(x, most):
    assert x < 11


def scale(values, first, second):
    return values * first - second


def never_called():
    return 12


class Box:
    size: int = 13

    def __len__(self):
        return 14

    def used(self):
        return self.indirect()

    def indirect(self):
        return 15 * WEIGHT

    def by_name(self):
        return 16

    def spare(self):
        return 17 * FAR
"""


def digest(edit=lambda text: text):
    return ReachedCode(
        Sources({"main": edit(MAIN), "other": edit(OTHER)}), ["main.root"], ["other.check"]
    ).digest()


@pytest.mark.parametrize(
    ("old", "new", "matters"),
    [
        ("# a", "# b", True),
        ("->ac", "->ca", True),
        ("= 3,", "= 3.0,", True),
        ("assert x,", "assert not x,", True),
        ("    z = ", "        z = ", True),
        ("x - item", "item - x", True),
        ("= 5", "= 0", True),
        ("= 8", "= 0", True),
        ("8, 9", "8, 0", True),
        ("OFFSET, WEIGHT =", "WEIGHT, OFFSET =", True),
        ("= 13", "= 0", True),
        ("size", "width", True),
        ("14", "0", True),
        ("15", "0", True),
        ("16", "0", True),
        (
            "first, second):\n    return values * first - second",
            "second, first):\n    return values * second - first",
            True,
        ),
        ("It's", "It\n    is", False),
        ('"""Why."""\n', "", False),
        ("  # One.", "\n    # It's one.", False),
        ("no x", "x is missing", False),
        ('f"{x}?"', '\n"too many",\nf"take {x - 1} away",\n', False),
        ("there are {x} of them", "we found {x:,} in all", False),
        ("= 6", "= 0", False),
        ("    check(x, 7)\n", "", False),
        ("= 10", "= 0", False),
        ("11", "0", False),
        ("12", "0", False),
        ("17", "0", False),
    ],
)
def test_code_that_is_reached_counts_and_wording_does_not(old, new, matters):
    assert old in MAIN + OTHER
    assert (digest(lambda text: text.replace(old, new)) != digest()) == matters


@pytest.mark.parametrize("name", ["y", "item", "box", "LIMIT", "TABLE", "scale", "Box", "WEIGHT"])
def test_no_name_counts(name):
    assert digest(lambda text: re.sub(rf"\b{name}\b", "renamed", text)) == digest()
