"""The fields of a result, and how they read as arrays. result.py adds what needs the modules built on these.

One type serves the HTTP API, `--out` and Python. Its fields are plain data, and are the keys of its JSON
(docs/formats.md). Where an array is handier, the field is called `plain_NAME`, its key is NAME, and the
attribute NAME reads it as NumPy arrays.

Character i of a bit string is qubit i, which is the reverse of Qiskit's order. Bond i joins sites i and i+1,
which hold qubits i and i+1 unless `qubit_order` says otherwise. With entropies or spectra it never does.
"""

import math
import sys
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cached_property, wraps
from itertools import zip_longest
from typing import Any, Literal, Self, TypeVar, cast

import numpy as np
from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import force_setattr, replace
from numpy.typing import NDArray

from bondchain.errors import BadInput
from bondchain.mps.basis import Axis
from bondchain.mps.charges import Symmetry
from bondchain.mps.program import ConeLetters
from bondchain.mps.wiring import Register, classical_bits, sample_bits
from bondchain.readout.point import Amplitude, Correlations, Probes, Way
from bondchain.readout.request import Request, observable_name, parse_open_qubits, part_names
from bondchain.results.arithmetic import ArithmeticChange
from bondchain.results.flips import cut_errors
from bondchain.results.stacking import StackedSeries, stacked

Bar = float | None  # An error bar. None means not converged: no honest one can be given.
Trust = Literal["bars", "estimate"]  # What a tolerance is held against.
Floats = NDArray[np.float64]
Complexes = NDArray[np.complex128]
Values = NDArray[Any]  # Floats, or complex numbers if an observable is not Hermitian.
T = TypeVar("T")
MOST_SWEPT = 4  # Parameters in `Origin.swept`. Each is a column of a table, and a leader holds every point's.


def _read_as(convert: Callable[[Any], T], field: str) -> "cached_property[T]":
    return cached_property(lambda self: convert(getattr(self, field)))


def _stacked_in_a_list(read: Callable[[Any], T]) -> "cached_property[T]":
    """An attribute of one circuit's result. That of a list has the member as one more axis, in front."""
    return cached_property(
        wraps(read)(lambda self: stacked(list(map(read, self.members))) if self.members else read(self))
    )


def _reading(convert: Callable[[Any], T], field: str) -> "cached_property[T]":
    return _stacked_in_a_list(lambda self: convert(getattr(self, field)))


def json_key(field: str) -> str:
    return field.removeprefix("plain_")


def _integers(numbers: Sequence[object]) -> NDArray[np.int64]:
    return np.array(numbers, np.int64)


def _floats(numbers: Sequence[object]) -> Floats:
    """None becomes NaN."""
    return np.array(numbers, float)


def _floats_by_key(lists: Mapping[Any, Sequence[object]]) -> dict[Any, Floats]:
    return {key: _floats(numbers) for key, numbers in lists.items()}


def _tables_by_key(tables: Mapping[str, Correlations]) -> dict[str, Floats]:
    return {key: _floats(table.values) for key, table in tables.items()}


def _observable_names(request: Request, observables: Mapping[str, object]) -> list[str]:
    """In the order of the request, which may name one twice, or name none and so ask for the default."""
    return list(map(observable_name, request.observables)) or sorted(observables, key=_by_qubit)


def _by_qubit(name: str) -> tuple[int, str]:
    """Z9 before Z10. The order of a JSON object's keys may not have survived another tool."""
    return len(name), name


def _values_in_order(request: Request, values: Mapping[str, Any]) -> Values:
    """[observable, ...]. They are complex if any observable is not Hermitian, and so has two parts."""

    def value(name: str) -> Any:
        real, imaginary = part_names(name)
        return (
            values[real] + 1j * values[imaginary] if _has_parts(name, values) else values.get(name, math.nan)
        )

    return np.array(list(map(value, _observable_names(request, values))))


def errors_in_order(
    request: Request, values: Mapping[str, object], errors: Mapping[str, Any], missing: object = None
) -> Floats:
    """[observable, ...]. That of a complex value is a distance in the complex plane."""

    def error(name: str) -> Any:
        if _has_parts(name, values):
            return np.hypot(*_floats([errors.get(part, missing) for part in part_names(name)]))
        return errors.get(name, missing)

    return _floats(list(map(error, _observable_names(request, values))))


def errors_of_means(read: "ResultFields | Series", request: Request, qubit_count: int) -> dict[str, Any]:
    """By observable: its standard error, and in squares with that the most that truncation can have done."""
    if not read.standard_errors:
        return {}
    # Release 0.1 had only the estimate.
    log = np.fmin(read.log_fidelity_estimate, np.array(read.log_fidelity_pessimistic or math.nan, float))
    of_cuts = cut_errors(request.observables, qubit_count, read.standard_errors, log)
    return {name: np.hypot(error, of_cuts[name]) for name, error in read.standard_errors.items()}


def _has_parts(name: str, values: Mapping[str, object]) -> bool:
    return name not in values and part_names(name)[0] in values


def _density_matrices(by_name: Mapping[str, Any]) -> dict[tuple[int, ...], Complexes]:
    """By their qubits. The real and the imaginary part are the third axis from the end."""
    parts = {
        parse_open_qubits(name, sys.maxsize): np.moveaxis(_floats(each), -3, 0)
        for name, each in by_name.items()
    }
    return _ByQubits({qubits: real + 1j * imaginary for qubits, (real, imaginary) in parts.items()})


class _ByQubits(dict[tuple[int, ...], Complexes]):
    """Each is also found by what it may have been asked for with: a lone qubit, a range or a text."""

    def __missing__(self, key: Any) -> Complexes:
        with suppress(BadInput):
            text = " ".join(map(str, key)) if isinstance(key, range) else str(key)
            if (qubits := parse_open_qubits(text, sys.maxsize)) in self:
                return self[qubits]
        raise KeyError(key)


class _ByBondOrText(dict[int | str, Floats]):
    """Qubits that were given as numbers are also found by those."""

    def __missing__(self, key: Any) -> Floats:
        if isinstance(key, tuple | range):
            text = f"{key[0]}-{key[0]}" if len(key) == 1 else " ".join(map(str, key))
            if text in self:
                return self[text]
        raise KeyError(key)


def _charge_distributions(by_name: Mapping[str, Any]) -> dict[int | str, Floats]:
    """By the number of a bond, or else as they were written."""
    return _ByBondOrText(
        {int(name) if name.isdigit() else name: _floats(each) for name, each in by_name.items()}
    )


def _complexes(amplitudes: Iterable[Amplitude]) -> Complexes:
    return np.array(list(map(complex, amplitudes)), complex)


def _log_magnitudes(amplitudes: Iterable[Amplitude]) -> Floats:
    return _floats([-math.inf if each.log_magnitude is None else each.log_magnitude for each in amplitudes])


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
    warm_gates: int = 0  # Gates that started from their bond's old basis, which only those up to 0.3 could.
    lent_tasks: int = 0  # Parts of large gates that other nodes computed.


class Settings(Struct, frozen=True):
    """With the circuit, the first state and the same arithmetic, these repeat the run to the bit."""

    max_bond: int
    cutoff: float
    request: Request
    precision: str = "double"  # Release 0.1 knew no other precision,
    update: str = "full"  # no warm gates ("auto", which only 0.2 and 0.3 had),
    truncation: str = "plain"  # and, like 0.2, no other truncation.
    threshold: float | None = None
    drift: float | None = None  # The limit on a threshold's single precision, if a tolerance has set it.
    method: str | UnsetType = UNSET  # "density", whose bits also depend on the machine's BLAS.


class Rung(Struct, frozen=True):
    """How one run of a ladder ended. Only a tolerance fills in more than the first two."""

    max_bond: int
    layer: int  # The last that it read.
    given_up: bool = False  # Up to release 0.3: it was too far from the tolerance to be worth finishing.
    compared_with: int | None = None  # The cap of the rung that gave it error bars, which may be itself.
    largest_bar: Bar = None  # Of every value at every point in time.
    worst: tuple[str, float, Bar] | None = None  # The final value with the largest bar: name, value, bar.
    largest_estimate: float | None = None  # As `largest_bar`. None without a comparison, or before 0.3.
    # Up to release 0.3 a tolerance climbed in the cap alone, and its rungs lack these.
    threshold: float | None = None
    widest: int | None = None  # Its largest bond at any time.
    number: int | None = None

    @property
    def member(self) -> int:
        """Its number in its job: see `truncation_of_rung` in ladder.py."""
        return self.number or self.max_bond


class Origin(Struct, frozen=True):
    """What the settings do not say about how the run began. The client fills it in."""

    circuit: str = ""
    start_state: str = ""
    versions: dict[str, str] = {}  # On the machine that asked for the run.
    has_noise_model: bool = False  # Results that lack the field of that name have only this.
    final_state: str = ""  # Where the run has left it: a folder, or a name such as "run:r12-kqxwbd".
    bra: str = ""
    point: int | None = None  # Its number in a sweep,
    parameters: tuple[float, ...] = ()  # and its values, if the client that sent them has filled this in.
    after: str = ""  # The file or the name of the run that it follows, if it was given so.
    swept: dict[str, float] = {}  # Of a point of a sweep: see `swept_parameters` in circuit/sweep.py.
    unfinished: str = ""  # If the run had not ended well when this was fetched: a sentence that says why.
    circuit_path: str = ""  # The whole path of its file. A cluster knows only the name in `circuit`.


class Frame(Struct, frozen=True):
    """One moment in the timeline of a run on a cluster."""

    time: float
    gates_done: int
    truncation_error: float
    bonds: tuple[int, ...]  # Along the chain. Of a long chain, the largest in each of a few hundred parts.
    cuts: tuple[int, ...]  # The first site of every range but the first.
    log_fidelity_pessimistic: float | None = None  # None in a frame of release 0.1.


class Series(Struct, frozen=True, dict=True, rename=json_key):
    """What was read along the way. The first axis of every list and array is time."""

    plain_layers: list[int]
    gate_indices: list[int]
    plain_truncation_error: list[float]
    log_fidelity_estimate: list[float]
    plain_bond_dimensions: list[list[int]]
    plain_observables: dict[str, list[float]]
    plain_correlations: dict[str, list[list[list[float]]]]
    plain_entropies: list[list[float]]
    plain_spectra: dict[int, list[list[float]]]
    plain_amplitudes: dict[str, list[Amplitude]]
    log_fidelity_pessimistic: list[float | None] = []  # Empty, or None at each point, from release 0.1.
    magnification: list[float] = []
    plain_error_bars: dict[str, list[Bar]] = {}
    plain_correlation_error_bars: dict[str, list[list[list[Bar]]]] = {}
    plain_error_estimates: dict[str, list[float | None]] = {}  # None in a part that ran at only one cap.
    plain_correlation_error_estimates: dict[str, list[list[list[float | None]]]] = {}
    plain_standard_errors: dict[str, list[float | None]] = {}  # None in a part that is no mean.
    plain_correlation_standard_errors: dict[str, list[list[list[float | None]]]] = {}
    plain_entropy_standard_errors: list[list[float | None]] = []
    plain_density_matrices: dict[str, list[list[list[list[float]]]]] = {}
    plain_charge_distributions: dict[str, list[list[float]]] = {}
    plain_overlap: list[Amplitude] = []
    plain_matrix_elements: dict[str, list[Amplitude]] = {}
    plain_samples: list[list[str]] = []
    plain_times: list[float] | UnsetType = UNSET  # Only of a Hamiltonian,
    plain_energy: list[float] | UnsetType = UNSET  # and only in imaginary time.
    request: Request | UnsetType = UNSET  # Not in the JSON. `Result.series` sets it, to order the columns.

    layers = _read_as(_integers, "plain_layers")  # The program's layer at each point.
    # The time of each point, if the run is of a Hamiltonian.
    times = _read_as(lambda times: _floats(times or ()), "plain_times")
    energy = _read_as(lambda energies: _floats(energies or ()), "plain_energy")  # Of `ground_state`.
    truncation_error = _read_as(_floats, "plain_truncation_error")  # The sum up to each point.
    bond_dimensions = _read_as(_integers, "plain_bond_dimensions")  # An array [point, bond].
    observables = _read_as(_floats_by_key, "plain_observables")  # The columns of `values`, by name.
    correlations = _read_as(_floats_by_key, "plain_correlations")  # For each table, [point, qubit, qubit].
    entropies = _read_as(_floats, "plain_entropies")  # In bits, as [point, bond].
    # By observable. NaN where a value has not converged.
    error_bars = _read_as(_floats_by_key, "plain_error_bars")
    # The bars of `correlations`, in their shape.
    correlation_error_bars = _read_as(_floats_by_key, "plain_correlation_error_bars")
    error_estimates = _read_as(_floats_by_key, "plain_error_estimates")  # By observable.
    # The estimates of `correlations`, in their shape.
    correlation_error_estimates = _read_as(_floats_by_key, "plain_correlation_error_estimates")
    # By observable, for means over trajectories.
    standard_errors = _read_as(_floats_by_key, "plain_standard_errors")
    # The standard errors of `correlations`, in their shape.
    correlation_standard_errors = _read_as(_floats_by_key, "plain_correlation_standard_errors")
    entropy_standard_errors = _read_as(_floats, "plain_entropy_standard_errors")  # Shaped like `entropies`.
    # By their qubits, each as [point, row, column].
    density_matrices = _read_as(_density_matrices, "plain_density_matrices")
    # For each charge, the probabilities as [point, count].
    charge_distributions = _read_as(_charge_distributions, "plain_charge_distributions")
    overlap = _read_as(_complexes, "plain_overlap")  # <bra|state> at each point.
    # The logarithm of the overlap's magnitude, which does not underflow.
    log_overlap = _read_as(_log_magnitudes, "plain_overlap")

    def __post_init__(self) -> None:
        """A pickle has the fields by position. In one of release 0.3, `request` follows `plain_samples`."""
        misplaced: object = self.plain_times
        if isinstance(misplaced, Request):
            force_setattr(self, "request", misplaced)
            force_setattr(self, "plain_times", UNSET)

    def __len__(self) -> int:
        return len(self.plain_layers)

    @cached_property
    def values(self) -> Values:
        """The observables' values as [point, observable], in the order given."""
        return _values_in_order(self.request or Request(), self.observables).T

    @cached_property
    def errors(self) -> Floats:
        """The error bars of `values`, or the errors of means, as in `Result.errors`, point by point."""
        qubit_count = max(map(len, self.plain_bond_dimensions), default=0) + 1
        by_name = errors_of_means(self, self.request or Request(), qubit_count)
        of_means, bars = map(self._in_order_given, (by_name, self.error_bars))
        return np.where(np.isnan(of_means), bars, of_means)

    @cached_property
    def is_compared(self) -> list[bool]:
        """Whether two caps have read each point. Only then does a missing bar mean "not converged"."""
        bars, estimates = self.plain_error_bars.values(), self.plain_error_estimates.values()
        if not estimates:  # Release 0.2 had bars but no estimates, and joined no series.
            return [bool(bars)] * len(self)
        return [any(each is not None for each in point) for point in zip(*estimates, *bars, strict=True)]

    @cached_property
    def estimated_errors(self) -> Floats:
        """The error estimates of `values`, as in `Result.estimated_errors`."""
        return self._in_order_given(self.error_estimates)

    def _in_order_given(self, errors: Mapping[str, Floats]) -> Floats:
        missing = np.full(len(self), np.nan)
        return errors_in_order(self.request or Request(), self.observables, errors, missing).T

    @cached_property
    def matrix_elements(self) -> Complexes:
        """[point, observable], as `Result.matrix_elements`."""
        elements = self.plain_matrix_elements
        names = _observable_names(self.request or Request(), elements) if elements else []
        return (
            np.array([_complexes(elements[name]) for name in names], complex).reshape(len(names), len(self)).T
        )

    @cached_property
    def samples(self) -> NDArray[np.int32]:
        """[point, shot, qubit], as `Result.samples`. There are none without `sample_series`."""
        drawn = [sample_bits(shots, len(shots[0])) for shots in self.plain_samples]
        return np.array(drawn, np.int32) if drawn else np.zeros((len(self), 0, 0), np.int32)

    @cached_property
    def spectra(self) -> dict[int, Floats]:
        """For each bond [point, Schmidt value], padded with zeros."""
        return {
            bond: _floats(list(zip_longest(*rows, fillvalue=0.0))).T
            for bond, rows in self.plain_spectra.items()
        }

    @cached_property
    def amplitudes(self) -> NDArray[np.complex128]:
        """The amplitudes as [point, bit string], with the strings in the order given."""
        strings = (self.request or Request()).amplitudes
        columns = [list(map(complex, self.plain_amplitudes[bits])) for bits in strings]
        return np.array(columns, complex).reshape(len(strings), len(self)).T

    @property
    def fidelity_estimate(self) -> Floats:
        """At each point, as `Result.fidelity_estimate`."""
        return np.exp(self.log_fidelity_estimate)

    @property
    def fidelity_pessimistic(self) -> Floats:
        """At each point, as `Result.fidelity_pessimistic`."""
        return np.exp(_floats(self.log_fidelity_pessimistic or [None] * len(self)))


class ResultFields(Struct, frozen=True, kw_only=True, dict=True, rename=json_key):
    """The base of `Result`."""

    observables: dict[str, float]
    error_bars: dict[str, Bar] = {}  # This and the next four take a second bond cap: see error_bars.py.
    plain_correlation_error_bars: dict[str, list[list[Bar]]] = {}
    not_converged_from: dict[str, int] = {}  # For each observable with no bar, the layer where it lost it.
    error_estimates: dict[str, float] = {}  # Tighter than the bars, and never withheld: see estimates.py.
    plain_correlation_error_estimates: dict[str, list[list[float]]] = {}
    tolerance: float | None = None
    bond_limit: int | None = None  # The largest cap that the tolerance was allowed to use.
    trust: Trust = "bars"
    tolerance_met: bool | None = None  # See tolerance.py. None without one, or before the end.
    tolerance_met_until: int | None = None  # The layer up to which all points of the series meet it.
    step: float | None = None  # Of a Hamiltonian: the longest step in time.
    step_error: float | None = None  # The largest share that this has in any error estimate.
    step_distance: float = 0.0  # How far the steps may have moved the state. A run from there counts it.
    is_step_too_long: bool = False  # It alone keeps a tolerance from being met, or a value from its bar.
    energy: float | None = None  # Of `ground_state`: <H>,
    variance: float | None = None  # <H²> - <H>²,
    converged: bool | None = None  # and whether the one has stopped falling and the other is small.
    # Of a dynamic circuit, values are means over so many trajectories. From two on they have standard errors.
    trajectory_count: int = 0
    dynamic_from: int | None = None  # Up to this layer, all trajectories have one state.
    counts_joint_flips: bool = False  # The standard errors are from release 0.3 or later.
    counts_whole_jump: bool = False  # They allow for the whole jump of flips.py, as they do from 0.4 on.
    standard_errors: dict[str, float] = {}
    plain_correlation_standard_errors: dict[str, Correlations] = {}
    plain_entropy_standard_errors: list[float] = []
    truncation_error: float  # The sum over gates of the discarded share.
    log_fidelity_estimate: float  # The sum of log(1 - discarded share): an estimate, not a bound.
    log_fidelity_pessimistic: float | None = None  # With amplitudes added: see fidelity.py. None from 0.1.
    magnification: float = 1.0  # The factor in that logarithm which is due to one trajectory's outcomes.
    wiped_out: bool = False  # Truncation has left nothing of the state, so its values mean nothing.
    reading: Way = "traversed"  # Or "local": each value was read from its own sites. See readout/local.py.
    readout_mismatch: float = 0.0  # Up to release 0.3, a traversal was approximate, and could be off by this.
    warnings: list[str]
    qubit_count: int
    qubit_order: tuple[int, ...] = ()  # The qubit on each site of the chain. Empty: qubit i is on site i.
    cones: tuple[ConeLetters, ...] = ()  # If terms had light cones of their own: see `Header.cones`.
    gate_count: int
    swap_count: int
    depth: int
    gate_index: int  # How many gates the state has had: fewer than gate_count if the run ended early.
    plain_bond_dimensions: list[int]
    discarded_weights: list[float] = []  # For each bond, the sum of its gates' discarded shares,
    discarded_amplitudes: list[float] = []  # and the sum of their square roots.
    symmetry: Symmetry = Symmetry()
    final_axes: tuple[Axis, ...] = ()  # The bases that a cluster keeps the final state in: see basis.py.
    block_gates: list[int] = []  # For each bond, how many of its gates went by blocks,
    last_block_layers: list[int] = []  # and the layer of the last that did, or -1.
    plain_correlations: dict[str, Correlations]
    plain_entropies: list[float]
    plain_spectra: dict[int, list[float]]
    plain_amplitudes: dict[str, Amplitude]
    plain_density_matrices: dict[str, list[list[list[float]]]] = {}  # A real part and an imaginary one.
    plain_charge_distributions: dict[str, list[float]] = {}
    plain_overlap: Amplitude | None = None  # This and the next need a bra.
    plain_matrix_elements: dict[str, Amplitude] = {}
    plain_samples: list[str]
    outcomes: dict[str, int] = {}  # The samples in the circuit's classical bits, as Qiskit's `get_counts`.
    measured_qubits: tuple[int, ...] = ()  # For each of those bits, the qubit that it holds, or -1.
    has_final_measurements: bool = False  # They were only sampled. Not each one shows in the above.
    plain_classical_bits: list[str] = []  # Of each shot of a dynamic circuit. Character i is bit i.
    plain_series: Series | None
    ends_between_points: bool = False  # The circuit's layers are no multiple of `every_layers`.
    ends_in_kick: bool = False  # Only a stage without layers lies between the last two points of its series.
    start_layer: int = 0  # Its own points up to this layer precede its first step. -1: that step is idle.
    final_layout: tuple[int, ...] = ()  # As in `Wiring`, followed by the other qubits of earlier stages.
    moved_spares: tuple[tuple[int, int], ...] = ()  # As in `Wiring`.
    set_bits: tuple[int, ...] = ()  # Without shots: the classical bits that the circuit has left at 1.
    registers: tuple[Register, ...] = ()  # Those that hold such bits.
    earlier_seeds: tuple[int, ...] = ()  # These two are of the runs that it follows: see past.py.
    earlier_set_bits: tuple[int, ...] = ()
    follows_gates: bool | None = None  # Whether any of those runs had gates. None: it follows no run.
    probes: list[Probes] = []  # If they were asked for: those of each point up to the last, in order.
    state_digest: str  # Empty while the run goes on.
    arithmetic: str  # See arithmetic.py.
    arithmetic_changes: tuple[ArithmeticChange, ...] = ()
    program_digest: str
    has_noise_model: bool = False
    start_lacks_phase: bool = False  # The start state came from a trajectory, and so has no global phase.
    compiler_error: float = 0.0  # How far the compiler may have moved the state: see mps/allowances.py.
    start_may_be_laid_out: bool = False  # A transpiler may have renumbered its qubits.
    pair_turns: tuple[float, ...] | UnsetType = UNSET  # Of a ladder: how weak its gates are. See `Header`.
    settings: Settings
    timing: Timing
    counts: Counts
    ladder: "tuple[ResultFields, ...]" = ()  # One for each bond cap, smallest first, if there are several.
    # A partial ladder is as of its slowest cap. These are the newest results of the caps that are further on.
    ahead: "tuple[ResultFields, ...]" = ()
    rungs: tuple[Rung, ...] = ()  # How each ended, with those that were given up and so have no result.
    members: "tuple[ResultFields, ...]" = ()  # Of a list of circuits.
    origin: Origin = Origin()
    timeline: tuple[Frame, ...] = ()  # The client fetches it apart from the rest.

    bond_dimensions = _read_as(_integers, "plain_bond_dimensions")  # One for each bond of the final state.
    entropies = _reading(_floats, "plain_entropies")  # In bits, one for each bond.
    spectra = _reading(_floats_by_key, "plain_spectra")  # By bond: Schmidt values, not their squares.
    # The error bars of `correlations`, in their shape. NaN where a value has not converged.
    correlation_error_bars = _reading(_floats_by_key, "plain_correlation_error_bars")
    # The error estimates of `correlations`, in their shape.
    correlation_error_estimates = _reading(_floats_by_key, "plain_correlation_error_estimates")
    # For each table, <P_i Q_j>, with no means taken away.
    correlations = _reading(_tables_by_key, "plain_correlations")
    # The standard errors of `correlations`, for means over trajectories.
    correlation_standard_errors = _reading(_tables_by_key, "plain_correlation_standard_errors")
    entropy_standard_errors = _reading(_floats, "plain_entropy_standard_errors")  # Shaped like `entropies`.

    @_stacked_in_a_list
    def density_matrices(self) -> dict[tuple[int, ...], Complexes]:
        """By their qubits, of which the first is the lowest bit, as in Qiskit. A list's are stacked."""
        return _density_matrices(self.plain_density_matrices)

    @_stacked_in_a_list
    def charge_distributions(self) -> dict[int | str, Floats]:
        """The probability of each count, from 0 on. A list's are stacked."""
        return _charge_distributions(self.plain_charge_distributions)

    @_stacked_in_a_list
    def values(self) -> Values:
        """One for each observable, in the order given. Of a list of circuits: [member, observable]."""
        return _values_in_order(self.settings.request, self.observables)

    @_stacked_in_a_list
    def matrix_elements(self) -> Complexes:
        """<bra|O|state> for each observable O, laid out as `values`. There are none without a bra."""
        elements = self.plain_matrix_elements
        names = _observable_names(self.settings.request, elements) if elements else []
        return _complexes(elements[name] for name in names)

    @cached_property
    def overlap(self) -> complex | Complexes | None:
        """<bra|state>, or None without a bra. Of a list of circuits: one for each member."""
        if self.members and self.members[0].overlap is not None:
            return np.array([member.overlap for member in self.members], complex)
        return None if self.plain_overlap is None else complex(self.plain_overlap)

    @_stacked_in_a_list
    def errors(self) -> Floats:
        """The error bars of `values`. Of means over trajectories: their standard errors and truncation.

        NaN if there was only one cap and one trajectory, or a value has not converged.
        """
        of_means = errors_of_means(self, self.settings.request, self.qubit_count)
        return self._in_order_given(of_means or self.error_bars)

    @_stacked_in_a_list
    def estimated_errors(self) -> Floats:
        """The error estimates of `values`. NaN if there was only one cap."""
        return self._in_order_given(self.error_estimates)

    @_stacked_in_a_list
    def drift(self) -> Floats:
        """How far `values` moved between the two largest caps. NaN unless both ended at the same gate."""
        if self.ladder and self.ladder[-2].gate_index == self.gate_index:
            return np.asarray(abs(self.values - self.ladder[-2].values))
        return np.full(self.values.shape, np.nan)

    @_stacked_in_a_list
    def amplitudes(self) -> NDArray[np.complex128]:
        """One for each bit string, in the order given. On a long chain they underflow to 0."""
        strings = self.settings.request.amplitudes
        return np.array([complex(self.plain_amplitudes[bits]) for bits in strings], complex)

    @_stacked_in_a_list
    def log_magnitudes(self) -> Floats:
        """The logarithms of the magnitudes of `amplitudes`. These do not underflow."""
        return _log_magnitudes(self.plain_amplitudes[bits] for bits in self.settings.request.amplitudes)

    @_stacked_in_a_list
    def samples(self) -> NDArray[np.int32]:
        """Bits as [shot, qubit], in a signed and wide type, so that `1 - 2 * samples` is right."""
        return sample_bits(self.plain_samples, self.qubit_count).astype(np.int32)

    @_stacked_in_a_list
    def classical_bits(self) -> NDArray[np.uint8]:
        """[shot, bit]: what each shot has left in the circuit's classical bits."""
        if self.plain_classical_bits:
            return sample_bits(self.plain_classical_bits, len(self.measured_qubits))
        return classical_bits(self.plain_samples, self.qubit_count, self.measured_qubits)

    @cached_property
    def series(self) -> Series | None:
        """The time series, if one was asked for, or else None. It is empty until a point has been read.

        An empty one is false. That of a list has one more axis: its `values` are [member, point, observable].
        """
        if of_members := [member.series for member in self.members if member.series is not None]:
            return cast(Series, StackedSeries(of_members)) if len(of_members) == len(self.members) else None
        series = self.plain_series
        return None if series is None else replace(series, request=self.settings.request)

    @property
    def held_count(self) -> int:
        """How many of the qubits were on the chain. With a light cone, `qubit_order` lists only those."""
        return len(self.qubit_order) or self.qubit_count

    @property
    def max_bond(self) -> int:
        """The bond cap of this result. In a ladder, that is the largest."""
        return self.settings.max_bond

    @property
    def seed(self) -> int | None:
        """The seed of the shots. Give it again to draw the same samples and outcomes."""
        return self.settings.request.seed

    @property
    def start_digest(self) -> str:
        """The digest of the saved state that the run started from. Empty if there was none."""
        return self.settings.request.start_digest or ""

    @property
    def fidelity_estimate(self) -> float:
        """The fidelity to the untruncated state. It is an estimate, not a bound: see docs/accuracy.md."""
        return math.nan if self.settings.method else math.exp(self.log_fidelity_estimate)

    @property
    def fidelity_pessimistic(self) -> float:
        """The fidelity if the errors of each bond's gates all point one way. NaN from release 0.1."""
        return math.nan if self.log_fidelity_pessimistic is None else math.exp(self.log_fidelity_pessimistic)

    def with_origin(self, origin: Origin, timeline: Sequence[Frame] = ()) -> Self:
        of_smaller = replace(origin, final_state="")  # Only the largest cap leaves a state.
        ladder = tuple(
            rung.with_origin(origin if rung is self.ladder[-1] else of_smaller) for rung in self.ladder
        )
        ahead = tuple(rung.with_origin(of_smaller) for rung in self.ahead)
        return replace(self, origin=origin, timeline=tuple(timeline), ladder=ladder, ahead=ahead)

    def _in_order_given(self, by_name: Mapping[str, Bar]) -> Floats:
        return errors_in_order(self.settings.request, self.observables, by_name)
