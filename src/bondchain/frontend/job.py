"""What to run. Everything that can be wrong with a job is found here, before any gate is applied."""

import time
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

from msgspec import structs

from bondchain.circuit.options import CompileOptions
from bondchain.circuit.sandbox.parent import compile_file
from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Header, Program
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request
from bondchain.reference.state import check_destination, check_needs_no_state, start_axes, stream_state
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Submission, Tuning

if TYPE_CHECKING:
    from qiskit import QuantumCircuit

LARGE_FILE_BYTES = 200_000  # Each is about 10,000 two-site gates.
LARGE_INSTRUCTION_COUNT = 30_000


@dataclass(frozen=True, eq=False)
class JobDescription:
    circuit: "Path | QuantumCircuit"
    truncation: Truncation
    request: Request = field(default_factory=Request)
    start_state: Path | None = None
    save_state: Path | None = None
    warn_of_layout: bool = True  # Qiskit's primitives expect operators on a transpiled circuit's own qubits.
    ladder: Ladder | None = None  # Its largest cap is the truncation's.

    def __post_init__(self) -> None:
        self.submission("", Tuning())  # Making one checks the settings, wherever the job will run.
        if self.request.start_bits and self.start_state:
            raise BadInput("a run cannot start from both a bit string and a saved state.", "give only one.")
        if self.save_state:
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

    def seeded(self, identity: str) -> Self:
        """If it wants samples and names no seed, it gets one that follows from the identity."""
        return replace(self, request=self.request.seeded(identity))

    def submission(self, key: str, tuning: Tuning, **overrides: Any) -> Submission:
        fields = {"name": self.name, "keep_state": bool(self.save_state), "ladder": self.ladder, **overrides}
        return Submission(key, truncation=self.truncation, request=self.request, tuning=tuning, **fields)


@dataclass(frozen=True)
class Compiled:
    path: Path
    header: Header
    compile_s: float


def compile_job(job: JobDescription, path: Path) -> Compiled:
    """Write the job's program to `path`."""
    began_s = time.monotonic()
    options = CompileOptions(
        keep_barriers=job.request.at_barriers,
        every_layers=job.request.every_layers,
        may_stop=job.request.stop_below_fidelity is not None,
        start_axes=start_axes(job.start_state.glob("*.npz")) if job.start_state else (),
        max_bond=None if job.ladder else job.truncation.max_bond,
        keep_layout=job.warn_of_layout,
    )
    if isinstance(job.circuit, Path):
        header = compile_file(job.circuit, path, options)
    else:
        from bondchain.circuit.compiler import compile_circuit

        header = compile_circuit(job.circuit, path, options)
    compile_s = time.monotonic() - began_s

    with path.open("rb") as file:  # Making a reader checks the request against the program.
        Reader(Program(file), structs.replace(job.request, probes=True) if job.ladder else job.request)
    if job.ladder:
        job.ladder.check_size(job.request, header)
    if job.start_state:
        for _ in stream_state(job.start_state, header):  # Reading each site checks it.
            pass
    else:
        check_needs_no_state(header)
    return Compiled(path, header, compile_s)
