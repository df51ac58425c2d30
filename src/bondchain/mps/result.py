"""The result of a run, as users get it. The cluster and the reference both make it with `assemble`."""

import math
from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.charges import Symmetry, symmetry_warnings
from bondchain.mps.fidelity import WIPED_OUT_WARNING, fidelity_warning
from bondchain.mps.frames import Axis
from bondchain.mps.gate import Truncation
from bondchain.mps.lanes import Amplitude
from bondchain.mps.point import Correlations, Point
from bondchain.mps.probes import Probes, pack, unpack
from bondchain.mps.program import Header
from bondchain.mps.request import Request
from bondchain.mps.travel import travelled
from bondchain.mps.wiring import count_outcomes, wiring_warnings

Bar = float | None  # An error bar. None means not converged: no honest one can be given.


class Timing(Struct, frozen=True):
    wall_s: float = 0.0
    compile_s: float = 0.0
    readout_s: float = 0.0
    gates_s: float = 0.0  # First gate to last, with every pause, checkpoint and restart.
    kernel_cpu_s: float = 0.0  # CPU time inside the gates of the surviving history, summed.
    critical_path_s: float = 0.0  # The longest dependent chain of those times.
    reading_cpu_s: float = 0.0  # CPU time inside the readings of the surviving history, summed.


class Counts(Struct, frozen=True):
    checkpoints: int = 0
    restarts: int = 0
    layout_epochs: int = 1
    block_gates: int = 0  # Gates that a symmetry split into smaller problems.
    single_precision_gates: int = 0
    warm_gates: int = 0  # Gates that started from their bond's old basis.


class Settings(Struct, frozen=True):
    """With the circuit, the first state and the same arithmetic, these repeat the run to the bit."""

    max_bond: int
    cutoff: float
    request: Request
    precision: str = "double"  # Release 0.1 knew no other precision,
    update: str = "full"  # and no other update.


class Rung(Struct, frozen=True):
    """How the run at one bond cap of a ladder ended. Only a tolerance fills in more than the first two."""

    max_bond: int
    layer: int  # The last that it read.
    given_up: bool = False  # It was too far from the tolerance to be worth finishing.
    compared_with: int | None = None  # The cap that gave it error bars: its own, if that never mattered.
    largest_bar: Bar = None  # Of every value at every point in time.
    worst: tuple[str, float, Bar] | None = None  # The final value with the largest bar: name, value, bar.


class Series(Struct, frozen=True):
    """Every list has one entry for each point in time."""

    layers: list[int]
    gate_indices: list[int]
    truncation_error: list[float]
    log_fidelity_estimate: list[float]
    bond_dimensions: list[list[int]]
    observables: dict[str, list[float]]
    correlations: dict[str, list[list[list[float]]]]
    entropies: list[list[float]]
    spectra: dict[int, list[list[float]]]
    amplitudes: dict[str, list[Amplitude]]
    log_fidelity_pessimistic: list[float | None] = []  # Empty, or None at each point, from release 0.1.
    error_bars: dict[str, list[Bar]] = {}
    correlation_error_bars: dict[str, list[list[list[Bar]]]] = {}


class Result(Struct, frozen=True, kw_only=True):
    """Bond i joins qubits i and i+1. Character i of a bit string is qubit i: the reverse of Qiskit's."""

    observables: dict[str, float]
    error_bars: dict[str, Bar] = {}  # This and the next two take a second bond cap: see error_bars.py.
    correlation_error_bars: dict[str, list[list[Bar]]] = {}
    not_converged_from: dict[str, int] = {}  # For each observable with no bar, the layer where it lost it.
    tolerance: float | None = None
    tolerance_met: bool | None = None  # Every bar is below it. None without one, and while the run goes on.
    truncation_error: float  # The sum over gates of the discarded share.
    log_fidelity_estimate: float  # The sum of log(1 - discarded share): an estimate, not a bound.
    log_fidelity_pessimistic: float | None = None  # With amplitudes added: see fidelity.py. None from 0.1.
    wiped_out: bool = False  # Truncation has left nothing of the state, so its values mean nothing.
    readout_mismatch: float = 0.0  # The worst at any seam of any reading. 0 for an exact sweep: see sweep.py.
    warnings: list[str]
    qubit_count: int
    gate_count: int
    swap_count: int
    depth: int
    gate_index: int  # How many gates the state has had: fewer than gate_count if the run ended early.
    bond_dimensions: list[int]
    discarded_weights: list[float] = []  # For each bond, the sum of its gates' discarded shares,
    discarded_amplitudes: list[float] = []  # and the sum of their square roots.
    symmetry: Symmetry = Symmetry()
    final_axes: tuple[Axis, ...] = ()  # The frames that a cluster keeps the final state in: see frames.py.
    block_gates: list[int] = []  # For each bond, how many of its gates went by blocks,
    last_block_layers: list[int] = []  # and the layer of the last that did, or -1.
    correlations: dict[str, Correlations]
    entropies: list[float]  # In bits.
    spectra: dict[int, list[float]]  # Schmidt values, not their squares.
    amplitudes: dict[str, Amplitude]
    samples: list[str]
    outcomes: dict[str, int] = {}  # The samples, counted as Qiskit counts the circuit's classical bits.
    measured_qubits: tuple[int, ...] = ()  # For each of those bits, the qubit that it holds, or -1.
    series: Series | None
    probes: list[Probes] = []  # If they were asked for: those of each point up to the last, in order.
    state_digest: str  # Empty while the run goes on.
    arithmetic: str
    program_digest: str
    settings: Settings
    timing: Timing
    counts: Counts
    ladder: "tuple[Result, ...]" = ()  # With several bond caps, one for each. The rest is then the largest's.
    rungs: tuple[Rung, ...] = ()  # How each ended, with those that were given up and so have no result.

    @property
    def fidelity_estimate(self) -> float:
        return math.exp(self.log_fidelity_estimate)

    @property
    def fidelity_pessimistic(self) -> float:
        """NaN for a result of release 0.1."""
        return math.nan if self.log_fidelity_pessimistic is None else math.exp(self.log_fidelity_pessimistic)


def assemble(
    header: Header,
    truncation: Truncation,
    request: Request,
    points: Sequence[Point],
    arithmetic: str,
    timing: Timing | None = None,
    counts: Counts | None = None,
) -> Result:
    """The result as of the first final point, or else of the newest point that has observables.

    Points may come in any order. The times that the kernel measures are filled in from them.
    """
    read: list[Point] = []
    points = sorted(points, key=lambda point: (point.layer, point.gate_index, not point.final))
    for point in points:
        if point.observables or point.final:
            read.append(point)
        if point.final:
            break
    last = read[-1] if read else Point(layer=0, final=False, log_fidelity_pessimistic=0.0)
    timing = timing or Timing()
    reading_cpu_s = sum(point.reading_cpu_s for point in points if point.layer <= last.layer)
    return Result(
        observables=last.observables,
        truncation_error=last.truncation_error,
        log_fidelity_estimate=last.log_fidelity_estimate,
        warnings=_warnings(header, request, last) + wiring_warnings(header.wiring, request.shots),
        log_fidelity_pessimistic=last.log_fidelity_pessimistic,
        wiped_out=last.wiped_out,
        readout_mismatch=max((point.readout_mismatch for point in read), default=0.0),
        qubit_count=header.qubit_count,
        gate_count=header.gate_count,
        swap_count=header.swap_count,
        depth=header.depth,
        gate_index=last.gate_index,
        bond_dimensions=last.bond_dimensions,
        discarded_weights=last.discarded_weights,
        discarded_amplitudes=last.discarded_amplitudes,
        symmetry=header.symmetry,
        final_axes=header.final_axes,
        block_gates=last.block_gates,
        last_block_layers=last.last_block_layers,
        correlations=last.correlations,
        entropies=last.entropies,
        spectra=last.spectra,
        amplitudes=last.amplitudes,
        samples=last.samples,
        outcomes=count_outcomes(last.samples, header.qubit_count, header.wiring),
        measured_qubits=header.wiring.measured_qubits,
        series=_series([point for point in read if point.observables]) if request.wants_series else None,
        probes=[
            _probes(header, truncation, point)
            for point in points
            if request.probes and point.layer <= last.layer
        ],
        state_digest=last.state_digest,
        arithmetic=arithmetic,
        program_digest=header.digest,
        settings=Settings(
            truncation.max_bond, truncation.cutoff, request, truncation.precision, truncation.update
        ),
        timing=replace(
            timing,
            kernel_cpu_s=last.kernel_cpu_s,
            critical_path_s=last.critical_path_s,
            # A cluster's reports may come too seldom to time a very short run at all.
            gates_s=timing.gates_s or last.critical_path_s,
            reading_cpu_s=reading_cpu_s,
        ),
        counts=replace(
            counts or Counts(),
            block_gates=sum(last.block_gates),
            single_precision_gates=last.single_precision_gates,
            warm_gates=last.warm_gates,
        ),
    )


def _warnings(header: Header, request: Request, last: Point) -> list[str]:
    estimate, pessimistic = last.log_fidelity_estimate, last.log_fidelity_pessimistic
    pessimistic = estimate if pessimistic is None else pessimistic
    warnings = [WIPED_OUT_WARNING if last.wiped_out else fidelity_warning(estimate, pessimistic)]
    bond = max(last.bond_dimensions, default=1)
    warnings += symmetry_warnings(header.symmetry, sum(last.block_gates), last.gate_index, bond)
    threshold = request.stop_below_fidelity
    ended_early = last.final and last.gate_index < header.gate_count
    if threshold and ended_early and pessimistic < math.log(threshold):
        has_both_kinds = request.at_barriers and header.every_layers
        where = "after the last point of its series" if has_both_kinds else header.name_of_layer(last.layer)
        warnings.append(
            f"The run stopped {where}, because the pessimistic fidelity had fallen below {threshold:g}. "
            "Everything was read there."
        )
    if ended_early and not last.observables:
        warnings.append(
            f"No values were read at gate index {last.gate_index:,}. The compiler fuses and moves gates, so "
            "your circuit never has that state. To read a state, end the circuit there, or use --at-barriers."
        )
    return [warning for warning in warnings if warning]


def _probes(header: Header, truncation: Truncation, point: Point) -> Probes:
    least_weights = unpack(point.least_weights)
    least_weights[[bond < truncation.max_bond for bond in point.bond_dimensions[: len(least_weights)]]] = 0
    return Probes(
        point.layer,
        point.gate_index,
        has_values=bool(point.observables),
        wiped_out=point.wiped_out,
        has_warm_gates=point.warm_gates > 0,
        travelled=travelled(header.speeds, header.depth, point.layer),
        probed=point.probed,
        least_weights=pack(least_weights.tolist()),
        discarded_weights=pack(point.discarded_weights),
        discarded_amplitudes=pack(point.discarded_amplitudes),
    )


def _series(points: Sequence[Point]) -> Series:
    last = points[-1] if points else Point(layer=0, final=False)
    return Series(
        layers=[point.layer for point in points],
        gate_indices=[point.gate_index for point in points],
        truncation_error=[point.truncation_error for point in points],
        log_fidelity_estimate=[point.log_fidelity_estimate for point in points],
        log_fidelity_pessimistic=[point.log_fidelity_pessimistic for point in points],
        bond_dimensions=[point.bond_dimensions for point in points],
        observables={key: [point.observables[key] for point in points] for key in last.observables},
        correlations={key: [point.correlations[key].values for point in points] for key in last.correlations},
        entropies=[point.entropies for point in points],
        spectra={bond: [point.spectra[bond] for point in points] for bond in last.spectra},
        amplitudes={bits: [point.amplitudes[bits] for point in points] for bits in last.amplitudes},
    )
