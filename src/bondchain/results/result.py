"""A run's result: the fields of fields.py, and the ways to show and save them. assembly.py makes it."""

import os
from codecs import BOM_UTF8
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from bondchain.errors import BadInput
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
    "load",
]

SHOWN_ROWS = 12  # Of each table, when Python prints a result.


class Result(ResultFields, frozen=True, kw_only=True):
    """What a run has found. With several bond caps it is the largest cap's, and `ladder` has them all.

    That of a list of circuits has one result for each in `members`, and itself only totals and worst cases.
    """

    ladder: "tuple[Result, ...]" = ()
    ahead: "tuple[Result, ...]" = ()
    members: "tuple[Result, ...]" = ()  # `result[3]` and `for member in result` read these too.

    @property
    def state(self) -> Any:
        """The final state, as a `bondchain.State`. Raises BadInput unless the run has kept or saved it."""
        if self.has_state:
            return vars(self)["_state"]
        if where := self.origin.final_state:
            raise BadInput(
                f"this result was stored, and left its state in {where}.", "use `State.of(result)`."
            )
        raise BadInput("this result holds no state.", "run it with keep_state=True, or with --save-state.")

    @property
    def has_state(self) -> bool:
        """Whether `state` can be read. A result that was loaded from a file holds none."""
        return "_state" in vars(self)

    def with_state(self, state: object) -> "Result":
        """The state is no field. A pickle of the result has it, but its JSON and a shallow copy do not."""
        other = replace(self)
        vars(other)["_state"] = state
        return other

    def save(self, path: str | os.PathLike[str]) -> None:
        """Write the JSON that `--out` writes, for `bondchain.load` and `bondchain report`."""
        from bondchain.system.files import write_output  # Whoever only reads results has no need of it.

        write_output(Path(path), self.to_json())

    def to_json(self) -> bytes:
        """The JSON that `save` writes, as bytes."""
        return msgspec.json.format(msgspec.json.encode(self), indent=1) + b"\n"

    def __reduce__(self) -> str | tuple[Any, ...]:
        if not self.has_state:
            return super().__reduce__()
        return Result.with_state, (replace(self), self.state._without_token())

    def __getitem__(self, number: int) -> "Result":
        if not self.members:
            raise TypeError("only the result of a list of circuits has members")
        return self.members[number]

    def __repr__(self) -> str:
        return describe(self, SHOWN_ROWS)

    def _repr_html_(self) -> str:
        """What a notebook shows."""
        return describe_in_html(self, SHOWN_ROWS)


def load(path: str | os.PathLike[str]) -> Result:
    """Read the JSON that `--out` or `Result.save` wrote."""
    try:
        return msgspec.json.decode(Path(path).read_bytes().removeprefix(BOM_UTF8), type=Result)
    except (OSError, msgspec.DecodeError) as error:
        problem = error.strerror if isinstance(error, OSError) else error
        raise BadInput(f"{path}: cannot read a result: {problem}.", "give a file that --out wrote.") from None
