"""What a caller may choose about compiling. Imports no Qiskit."""

from pathlib import Path
from typing import Any, NamedTuple, Self

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from bondchain.mps.basis import StartOutline
from bondchain.mps.program import Header
from bondchain.mps.wiring import Wiring
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder


class CompileOptions(Struct, frozen=True, kw_only=True):
    keep_barriers: bool = False  # Let no gate cross a barrier, so that the state can be read there.
    every_layers: int | None = None  # Add a barrier after every so many layers. See steps/.
    may_stop: bool = False  # Without either of those, choose some barriers at which a run could stop early.
    # Off by default, as is `cone_of`. For their gains and uses, see `keep_order` and `light_cone` in
    # frontend/options.py. Journal: journal/compiler/ordering.md and journal/compiler/light-cone.md.
    keep_order: bool = False  # Keep qubit i on site i, at the start, at each barrier and at the end.
    # Whole layers may be routed at once or as fans, and idle sites left out. It is off for small light cones.
    weaves: bool = True
    reads_cuts: bool = False  # That order is needed only for what is read: the user has not asked for it.
    reads_entanglement: bool | UnsetType = UNSET  # Entropies or spectra, whoever has asked for the order.
    names_a_shot: bool = False  # The run must be one shot of a larger job, whatever either of them reads.
    has_many_shots: bool = False  # If they are trajectories, their cuts are read in any order of the qubits.
    reads_only_means: bool = False  # And samples. See `Request.reads_only_means`.
    as_written: bool = False  # The reader must keep every barrier, and fuse nothing.
    notes_turns: bool | UnsetType = UNSET  # A tolerance needs `Header.turns`,
    notes_pair_turns: bool | UnsetType = UNSET  # and any ladder `Header.pair_turns`.
    cone_of: Request | None = None  # Keep only the light cone of what this reads. See light_cone.py.
    start: StartOutline | None = None  # If the run starts from a saved state.
    bra: StartOutline | None = None  # With no start state, the qubits stay in the order of this one.
    max_bond: int | None = None  # If known. A slow search for symmetry is given up where bonds are small.
    keep_layout: bool = True  # Note where a transpiler has moved the qubits, so that results can say so.
    has_start_ones: bool = False  # The run starts from a bit string that is not all 0.
    knows_start: bool = False  # No run will start otherwise than these options say.
    cools: bool | UnsetType = UNSET  # The gates are not unitary. Only a model can set this: see models/.
    noise: str = ""  # A noise model, as JSON: see dynamic/noise.py.
    name: str = ""  # What messages call the circuit. Empty: its path.
    allow_includes: bool = True  # Of files beside or below the circuit. Turn this off for uploads.

    @classmethod
    def to_read(cls, request: Request, names_a_shot: bool = False, **others: Any) -> Self:
        """Those that let the state be read wherever the request asks."""
        may_stop = request.stop_below_fidelity is not None
        return cls(
            keep_barriers=request.at_barriers,
            every_layers=request.every_layers,
            may_stop=may_stop,
            keep_order=request.needs_given_order or others.get("bra") is not None,
            reads_cuts=request.needs_given_order and not request.keep_order,
            reads_entanglement=bool(request.entropies or request.spectra) or UNSET,
            notes_pair_turns=request.probes or UNSET,
            names_a_shot=names_a_shot or request.trajectory != 0,
            has_many_shots=request.shots > 1,
            reads_only_means=request.reads_only_means,
            cone_of=request if request.light_cone else None,
            has_start_ones="1" in request.start_bits,
            knows_start=True,
            **others,
        )

    def for_ladder(self, ladder: Ladder | None, first_cap: int | None = None, is_kept: bool = False) -> Self:
        """Its rungs have several caps. But if its job began with one, it must get that job's program.

        So a job that `is_kept`, and may become a ladder, notes from the start what one needs.
        """
        if not ladder:
            return replace(self, notes_pair_turns=True) if is_kept else self
        return replace(
            self, max_bond=first_cap, notes_turns=bool(ladder.tolerance) or UNSET, notes_pair_turns=True
        )

    def with_opening_noted(self, wiring: Wiring, opens_with_barrier: bool) -> Wiring:
        """That matters only to a series at barriers that may follow another."""
        return (
            replace(wiring, opens_with_barrier=opens_with_barrier)
            if self.start and self.keep_barriers
            else wiring
        )

    @property
    def starts_from_zero(self) -> bool:
        return self.start is None and not self.has_start_ones

    @property
    def may_have_fans(self) -> bool:
        """Is each sector of the first state sure to have a definite count of ones? See fans.py.

        A fan counts the ones on one side of a site, so the qubits must also be in the order given.
        """
        does_start_suit = self.start is None or (self.start.has_counts and not self.start.order)
        return self.weaves and self.knows_start and does_start_suit and not (self.bra and self.bra.order)

    @property
    def may_drop_idle_sites(self) -> bool:
        return self.weaves and self.has_many_shots and self.reads_only_means and self.starts_from_zero

    @property
    def may_show_early_phases(self) -> bool:
        """May an overlap or an amplitude be read before the circuit's end?"""
        return bool(self.bra) or ((self.keep_barriers or self.counts_layers) and not self.reads_only_means)

    @property
    def counts_layers(self) -> bool:
        return self.every_layers is not None or (self.may_stop and not self.keep_barriers)

    @property
    def keeps_steps(self) -> bool:
        """If so, a reader must not fuse: steps/ or light_cone.py needs the circuit as it was written."""
        return self.as_written or self.counts_layers or self.cone_of is not None

    @property
    def reads_barriers(self) -> bool:
        return self.as_written or self.keep_barriers or self.counts_layers


class Written(NamedTuple):
    """What the compiler says of a program that it has written."""

    header: Header
    depends_on_host: bool  # From the same source, another processor might have given it other last bits.


class CompileLimits(Struct, frozen=True, kw_only=True):
    """What one compilation may use. Thirty million plain gates that all differ just fit."""

    time_s: float = 900.0
    memory_bytes: int = 12 * 2**30
    file_bytes: int | None = None  # The largest file that it may write.
    folder: bytes | None = None  # If given, it can reach no files but those in it: see confinement.py.
    keys_dir: bytes = b""  # It checks that no key in there is left in its reach.
    is_trusted: bool = False  # Its sender has the keys anyway, so a host that cannot confine it may go on.

    def memory_bytes_on(self, host_bytes: int) -> int:
        """A small host gives less than is allowed."""
        return min(self.memory_bytes, host_bytes * 3 // 4)


def partial_path(out: Path) -> Path:
    """Where a program is written until it is whole."""
    return out.with_name(out.name + ".partial")
