"""A run's result: the fields of fields.py, and the ways to show and save them. assembly.py makes it."""

import os
from pathlib import Path

import msgspec

from bondchain.results.fields import (
    Bar,
    Counts,
    Floats,
    Frame,
    Origin,
    ResultFields,
    Rung,
    Series,
    Settings,
    Timing,
    json_key,
)
from bondchain.results.tables import describe, describe_in_html

__all__ = [
    "Bar",
    "Counts",
    "Floats",
    "Frame",
    "Origin",
    "Result",
    "Rung",
    "Series",
    "Settings",
    "Timing",
    "json_key",
]

SHOWN_ROWS = 12  # Of each table, when Python prints a result.


class Result(ResultFields, frozen=True, kw_only=True):
    """What a run has found. With several bond caps it is the largest cap's, and `ladder` has them all.

    That of a list of circuits has one result for each in `members`, and itself only totals and worst cases.
    """

    ladder: "tuple[Result, ...]" = ()
    members: "tuple[Result, ...]" = ()  # `result[3]` and `for member in result` read these too.

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the JSON that `--out` writes, for `bondchain.load` and `bondchain report`."""
        from bondchain.system.files import write_output  # Whoever only reads results has no need of it.

        write_output(Path(path), self.to_json())

    def to_json(self) -> bytes:
        return msgspec.json.format(msgspec.json.encode(self), indent=1) + b"\n"

    def __getitem__(self, number: int) -> "Result":
        if not self.members:
            raise TypeError("only the result of a list of circuits has members")
        return self.members[number]

    def __repr__(self) -> str:
        return describe(self, SHOWN_ROWS)

    def _repr_html_(self) -> str:
        """What a notebook shows."""
        return describe_in_html(self, SHOWN_ROWS)
