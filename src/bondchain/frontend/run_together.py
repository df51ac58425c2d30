"""Noticing observables that were run together in one string, where they would be read as one."""

import re
from collections.abc import Iterable

from bondchain.errors import BadInput
from bondchain.readout.request import OPERATOR_NAME

_FACTOR = rf"(?x: I | {OPERATOR_NAME})\d++"
# A sum may go on in the next line, after or before its sign. Anything else there is another observable.
_SECOND_LINE = re.compile(
    rf"(?:{_FACTOR}|[+-]\s*+(?:[\d.]++j?+\)?+|[\d.\s*]*+I))[^\S\r\n]*+[\r\n]\s*+(?:[^-+*\s]|[^=\r\n]*+=)"
)
# A name ends at the last "=". It may have others, but no whole observable with another name behind it.
_SUM = rf"(?:[-+*\s\d.]*+{_FACTOR})++"
_SECOND_NAME = re.compile(rf"^{_SUM}[,;\t]\S|={_SUM}[\s,;]++\S")
_BRACKETS = re.compile(r"[(\[{<][^()\[\]{}<>]*+[)\]}>]")


def check_each_is_one(observables: Iterable[str]) -> None:
    for text in observables:
        name = _BRACKETS.sub("()", text.rpartition("=")[0])
        if _SECOND_LINE.search(text) or _SECOND_NAME.search(name):
            raise BadInput(
                f"{text[:60]!r} seems to be several observables.",
                "give each by itself. To go on with one in the next line, break it at a + or a *.",
            )
