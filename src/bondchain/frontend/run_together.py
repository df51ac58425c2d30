"""Noticing observables that were run together in one string, where they would be read as one."""

import re
from collections.abc import Iterable

from bondchain.errors import BadInput
from bondchain.readout.request import OPERATOR_NAME

_FACTOR = rf"(?x: I | {OPERATOR_NAME})\d++"
# A sum may go on in the next line, after or before its sign. Anything else there is another observable.
_SECOND_LINE = re.compile(rf"{_FACTOR}[^\S\r\n]*+[\r\n]\s*+(?:[^-+*\s]|[^=\r\n]*+=)")
_SECOND_NAME = re.compile(rf"{_FACTOR}[\s,;]++\S")


def check_each_is_one(observables: Iterable[str]) -> None:
    for text in observables:
        between_equals = text.partition("=")[2].rpartition("=")[0]  # A name such as S(q=0) may have one too.
        if _SECOND_LINE.search(text) or _SECOND_NAME.search(between_equals):
            raise BadInput(
                f"{text[:60]!r} seems to be several observables.",
                "give each by itself. To go on with one in the next line, break it at a + or a *.",
            )
