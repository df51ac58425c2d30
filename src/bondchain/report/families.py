"""Which observables belong together in a figure, and which get a curve of their own."""

import re
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from bondchain.readout.request import OPERATOR_NAME, observable_name, part_names
from bondchain.report.drawing import COLOURS, MOST_CURVES, MOST_PANELS
from bondchain.results.result import Result

FAMILY_SIZE = 4  # So many observables of one shape are also drawn along the chain.
CURVES_OF_A_LARGE_FAMILY = 5
_FACTOR = re.compile(rf"(I|{OPERATOR_NAME})(\d+)", re.VERBOSE)


class Grouped(NamedTuple):
    """The names of a result's observables. Those of a *family* differ only by a shift along the chain.

    An observable that the user has named is in no family, since a figure of a family shows no names.
    """

    families: dict[str, dict[int, str]]  # By their shape, such as "Z(i) Z(i+1)", and then by lowest qubit.
    others: list[str]


def _names_in(results: Iterable[Result]) -> list[str]:
    return list({name: None for result in results for name in result.observables})


def group_observables(*results: Result) -> Grouped:
    """Those of one result, or of a list's members."""
    names, requests = _names_in(results), {result.settings.request.observables for result in results}
    given_names = {observable_name(text) for texts in requests for text in texts if "=" in text}
    named = given_names.union(*map(part_names, given_names))
    by_shape: dict[str, dict[int, str]] = defaultdict(dict)
    for name in names:
        if name not in named and (qubits := [int(factor[2]) for factor in _FACTOR.finditer(name)]):
            by_shape[_shape(name, min(qubits))].setdefault(min(qubits), name)
    large = [shape for shape, family in by_shape.items() if len(family) >= FAMILY_SIZE]
    families = {shape: dict(sorted(by_shape[shape].items())) for shape in large[:MOST_PANELS]}
    in_a_family = {name for family in families.values() for name in family.values()}
    return Grouped(families, [name for name in names if name not in in_a_family])


def _shape(text: str, lowest: int) -> str:
    def shifted(factor: re.Match[str]) -> str:
        distance = int(factor[2]) - lowest
        return f"{factor[1]}(i+{distance})" if distance else f"{factor[1]}(i)"

    return _FACTOR.sub(shifted, " ".join(text.split()))


def choose_curves(*results: Result) -> tuple[list[str], list[str]]:
    """The observables that get a curve, and the rest. Of a large family, a few are picked evenly."""
    families, chosen = group_observables(*results)
    for family in families.values():
        names = list(family.values())
        count = len(names) if len(names) <= len(COLOURS) else CURVES_OF_A_LARGE_FAMILY
        chosen += [names[round(at)] for at in np.linspace(0, len(names) - 1, count)]
    chosen = chosen[:MOST_CURVES]
    return chosen, [name for name in _names_in(results) if name not in chosen]
