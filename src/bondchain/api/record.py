"""What a run leaves behind: its result, and all that a report needs besides. `--out` writes it as JSON."""

import os
from collections.abc import Sequence
from functools import cache
from importlib.metadata import version
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import asdict, replace

from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.mps.error_bars import ladder_with_error_bars
from bondchain.mps.result import Result
from bondchain.protocol.timeline import Frame


class Origin(Struct, frozen=True):
    """What the settings do not say about how the run began."""

    circuit: str = ""
    start_state: str = ""
    versions: dict[str, str] = {}  # On the machine that asked for the run.


@cache
def library_versions() -> dict[str, str]:
    return {name: version(name) for name in ("bondchain", "numpy")}


class Record(Result, frozen=True, kw_only=True):
    origin: Origin = Origin()
    ladder: "tuple[Record, ...]" = ()
    timeline: tuple[Frame, ...] = ()

    @classmethod
    def of(cls, result: Result, origin: Origin, timeline: Sequence[Frame] = ()) -> "Record":
        ladder = tuple(cls.of(rung, origin) for rung in result.ladder)
        return cls(**asdict(replace(result, ladder=ladder)), origin=origin, timeline=tuple(timeline))

    @classmethod
    def fetch(cls, client: Client, run: str, result: Result) -> "Record":
        return cls.of(result, Origin(client.status(run).name), client.timeline(run))

    @classmethod
    def of_rungs(cls, rungs: Sequence["Record"]) -> "Record":
        """Separate runs side by side: the largest cap's record, with all of them in its ladder."""
        if len(rungs) == 1:
            return replace(rungs[0], probes=[])
        if len({(rung.program_digest, replace(rung.settings.request, probes=False)) for rung in rungs}) > 1:
            raise BadInput(
                "these runs are not the rungs of one ladder: their circuits or observables differ.",
                "name one run at a time.",
            )
        if not all(rung.observables for rung in rungs):
            raise BadInput("a rung of this ladder has read nothing yet.", "wait, or name one run at a time.")
        rungs = ladder_with_error_bars(rungs)
        return replace(rungs[-1], ladder=tuple(replace(rung, timeline=()) for rung in rungs))

    @classmethod
    def read(cls, path: Path) -> "Record":
        try:
            return msgspec.json.decode(path.read_bytes(), type=cls)
        except (OSError, msgspec.DecodeError) as error:
            problem = error.strerror if isinstance(error, OSError) else error
            raise BadInput(
                f"{path}: cannot read a result: {problem}.", "give a file that --out wrote."
            ) from None

    def drift(self) -> dict[str, float]:
        """How far each observable moved between the two largest caps, if they ended at the same gate."""
        if not self.ladder or (below := self.ladder[-2]).gate_index != self.gate_index:
            return {}
        return {key: abs(value - below.observables[key]) for key, value in self.observables.items()}


def check_writable(path: Path) -> None:
    """Better now than after the run."""
    if path.is_dir() or not os.access(path if path.exists() else path.absolute().parent, os.W_OK):
        raise BadInput(f"{path}: cannot write there.", "name a file in a folder that exists.")


def write_json(result: Result, path: Path) -> None:
    path.write_bytes(msgspec.json.format(msgspec.json.encode(result), indent=1) + b"\n")
