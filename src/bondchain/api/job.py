"""What to run. Everything that can be wrong with a job is found here, before any gate is applied."""

import time
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec import structs

from bondchain.circuit.isolated import compile_file
from bondchain.circuit.options import Options
from bondchain.errors import BadInput
from bondchain.mps.error_bars import FAR_ENOUGH
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header, Program
from bondchain.mps.readout import Reader
from bondchain.mps.request import Request, check_truncation
from bondchain.mps.state import check_destination, stream_state
from bondchain.service.submission import check_can_keep_state

if TYPE_CHECKING:
    from qiskit import QuantumCircuit

LARGE_FILE_BYTES = 200_000  # Each is about 10,000 two-site gates.
LARGE_INSTRUCTION_COUNT = 30_000


@dataclass(frozen=True, eq=False)
class Job:
    circuit: "Path | QuantumCircuit"
    truncation: Truncation
    request: Request = field(default_factory=Request)
    start_state: Path | None = None
    save_state: Path | None = None
    warn_of_layout: bool = True  # Qiskit's primitives expect operators on a transpiled circuit's own qubits.

    def __post_init__(self) -> None:
        check_truncation(self.truncation)
        if self.request.start_bits and self.start_state:
            raise BadInput("a run cannot start from both a bit string and a saved state.", "give only one.")
        if self.save_state:
            check_can_keep_state(self.request)
            check_destination(self.save_state)

    @property
    def name(self) -> str:
        return str(self.circuit.name) or "circuit"

    @property
    def is_large(self) -> bool:
        """So large that it is not worth a try without a cluster."""
        if isinstance(self.circuit, Path):
            return self.circuit.is_file() and self.circuit.stat().st_size > LARGE_FILE_BYTES
        return len(self.circuit.data) > LARGE_INSTRUCTION_COUNT


def rungs(job: Job, caps: Sequence[int], error_bars: bool = False) -> list[Job]:
    """The job at each bond cap, smallest first. Only the largest saves its state.

    Every ladder reads probes, and so gives error bars. `error_bars` adds half the cap, where that is needed.
    """
    if error_bars and min(caps) > FAR_ENOUGH * max(caps):
        if max(caps) == 1:
            raise BadInput("error bars need a second run at half the bond cap.", "give a cap of 2 or more.")
        caps = [max(caps) // 2, *caps]
    if len(set(caps)) > 1:
        job = replace(job, request=structs.replace(job.request, probes=True))
    return [
        replace(
            job,
            truncation=structs.replace(job.truncation, max_bond=cap),
            save_state=job.save_state if cap == max(caps) else None,
        )
        for cap in sorted(set(caps))
    ]


def seeded(jobs: Sequence[Job], identity: str) -> list[Job]:
    """Those that want samples and name no seed all get the same one, as the rungs of a ladder must."""
    return [replace(job, request=job.request.seeded(identity)) for job in jobs]


def rung_key(key: str, at: int) -> str:
    """A job's key does not depend on how many follow it, so a ladder can be extended later."""
    return f"{key}-{at + 1}" if at else key


@dataclass(frozen=True)
class Compiled:
    path: Path
    header: Header
    compile_s: float


def compile_jobs(jobs: Sequence[Job], scratch: Path) -> list[Compiled]:
    """One program for each job. Jobs that differ only in their truncation share theirs."""
    known: dict[object, Compiled] = {}
    keys = [(id(job.circuit), job.request, job.start_state) for job in jobs]
    for key, job in zip(keys, jobs, strict=True):
        if key not in known:
            known[key] = _compile(job, scratch / f"{len(known)}.program")
    return [known[key] for key in keys]


def _compile(job: Job, path: Path) -> Compiled:
    began_s = time.monotonic()
    options = Options(
        keep_barriers=job.request.at_barriers,
        every_layers=job.request.every_layers,
        keep_layout=job.warn_of_layout,
    )
    if isinstance(job.circuit, Path):
        header = compile_file(job.circuit, path, options)
    else:
        from bondchain.circuit.compiler import compile_circuit

        header = compile_circuit(job.circuit, path, options)
    compile_s = time.monotonic() - began_s

    with path.open("rb") as file:
        Reader(Program(file), job.request)
    if job.start_state:
        for _ in stream_state(job.start_state, header):
            pass
    return Compiled(path, header, compile_s)
