"""What a submission needs of the confined compiler, in a form that can be sent to another coordinator.

A task works on a few files, which it knows by their places in a list of paths. Checking a saved state is no
such task: its files can be gigabytes, and take no longer to check than to send.
"""

from collections.abc import Sequence
from pathlib import Path
from typing import ClassVar

from msgspec import Struct

from bondchain.circuit.options import CompileLimits, CompileOptions, Written
from bondchain.circuit.sandbox.parent import compile_file, compile_list, write_shots
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request
from bondchain.reference.state import StateSurvey
from bondchain.results.members import ListOutline


class CompileCircuit(Struct, frozen=True, tag=True):
    READS: ClassVar[tuple[int, ...]] = (0,)
    WRITES: ClassVar[tuple[int, ...]] = (1,)

    options: CompileOptions
    request: Request

    def run(self, paths: Sequence[Path], limits: CompileLimits) -> Written:
        circuit, program = paths
        return compile_file(circuit, program, self.options, limits, self.request)


class CompileList(Struct, frozen=True, tag=True):
    READS: ClassVar[tuple[int, ...]] = (0, 1)
    WRITES: ClassVar[tuple[int, ...]] = (1, 2)

    truncation: Truncation
    identity: str
    noise: str
    names_a_shot: bool
    start: StateSurvey | None = None
    bra: StateSurvey | None = None

    def run(self, paths: Sequence[Path], limits: CompileLimits) -> ListOutline:
        sources, members, programs = paths
        return compile_list(
            sources,
            members,
            programs,
            self.truncation,
            self.identity,
            self.noise,
            limits,
            self.names_a_shot,
            self.start,
            self.bra,
        )


class ListShots(Struct, frozen=True, tag=True):
    READS: ClassVar[tuple[int, ...]] = (0,)
    WRITES: ClassVar[tuple[int, ...]] = (1,)

    request: Request
    truncation: Truncation
    has_start: bool

    def run(self, paths: Sequence[Path], limits: CompileLimits) -> ListOutline:
        program, members = paths
        return write_shots(program, members, self.request, self.truncation, self.has_start, limits)


CompileTask = CompileCircuit | CompileList | ListShots
