"""Noticing observables that were run together in one string, where they would be read as one."""

import re
from collections.abc import Iterable

from bondchain.errors import BadInput
from bondchain.readout.request import OPERATOR_NAME, Request

_FACTOR = rf"(?x: I | {OPERATOR_NAME})\d++"
# A sum may go on in the next line, after or before its sign. Anything else there is another observable.
_SECOND_LINE = re.compile(
    rf"(?:{_FACTOR}|[+-]\s*+(?:[\d.]++j?+\)?+|[\d.\s*]*+I))[^\S\r\n]*+[\r\n]\s*+(?:[^-+*\s]|[^=\r\n]*+=)"
)
# A name ends at the last "=". It may have others, but no whole observable with another name behind it.
_SUM = rf"(?:[-+*\s\d.]*+{_FACTOR})++"
_NUMBER = r"[\d.]++(?:[eE][+-]?+\d++)?+j?+"
_ANY_SUM = rf"(?:(?:[-+*\s]|{_NUMBER})*+{_FACTOR})++(?:\s*+[+-]\s*+{_NUMBER})*+"
_SECOND_NAME = re.compile(rf"={_SUM}[\s,;]++\S|={_ANY_SUM} *+[,;\t]\s*+\S")
_NAME_BEHIND_SUM = re.compile(rf"{_ANY_SUM} *+[,;\t](?![\d,\s]*+$)")  # But "X1,2" has only indices there.
_WEIGHT_IN_BRACKETS = re.compile(rf"(?<!\w)\((?:[-+\s]|{_NUMBER})++\)")  # Unlike that of "Z0(1)".
_RANGE = re.compile(rf"\s*+(?x: {OPERATOR_NAME})\d++-\d++\s*+")  # As other options name many qubits.
_BRACKETS = re.compile(r"[(\[{<][^()\[\]{}<>]*+[)\]}>]")


def check_each_is_one(observables: Iterable[str]) -> None:
    if text := next(filter(seems_several, observables), None):
        raise BadInput(
            f"{text[:60]!r} seems to be several observables.",
            "give each by itself. To go on with one in the next line, break it at a + or a *. To subtract a "
            "number, put blanks around the -.",
        )


def any_seems_several(requests: Iterable[Request]) -> bool:
    asked = {id(each.observables): each.observables for each in requests}  # A list's members share them.
    return any(seems_several(text) for texts in asked.values() for text in texts)


def seems_several(text: str) -> bool:
    name, _, observable = text.rpartition("=")
    name = _BRACKETS.sub("()", _WEIGHT_IN_BRACKETS.sub("1", name))
    # "n0,up = 2 n0" is one, as its name only repeats the observable's factors.
    hides_a_sum = _NAME_BEHIND_SUM.match(name) and _factors(name) != _factors(observable)
    return bool(
        hides_a_sum or _RANGE.fullmatch(observable) or _SECOND_LINE.search(text) or _SECOND_NAME.search(name)
    )


def _factors(text: str) -> set[str]:
    return {found[0] for found in re.finditer(_FACTOR, text)}
