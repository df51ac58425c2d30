"""A point: all that was read at one layer.

A run that is to have error bars also reads *probes*. The change in one observable between two bond caps can
be small by accident. So all 15 Pauli strings are read on each pair of neighbours near an observable. Together
they say how far the state has changed there, whatever the observable happened to do.

One more probe is the *reweighting* of each such bond. A truncation is a projection, so it takes weight from
whatever is correlated with the states that it discards, however far away. A bond's stored Schmidt values do
not learn of that, but the traversal of a reading does, and the reweighting is how far the two disagree.
It is small unless the whole chain's losses add up, as they do in one branch of a cat state. Gates pass the
news on from bond to bond, and the two then agree again. So each gate first adds what it finds to a running
total (mps/kernel/reweighting.c). A local reading has no traversal, and gives its *shift* in that place.
"""

import math
from collections.abc import Sequence
from typing import Literal

import numpy as np
from msgspec import UNSET, Struct, UnsetType, msgpack
from msgspec.structs import force_setattr, replace

from bondchain.mps.site import UNTRACED
from bondchain.mps.tensor import Array
from bondchain.readout.request import Quantities

Way = Literal["local", "traversed"]  # In which values are read: see local.py and traversal.py.

PROBE_REACH = 2  # Bonds that are probed on either side of a qubit, beyond its own two.
PAIR_LETTERS = [left + right for left in "IXYZ" for right in "IXYZ"][1:]
SITE_TOTALS = (
    "path_amplitude",
    "reweighted",
    "inherited_amplitude",
    "surprise",
    "crossed_weight",
    "undone",
    "blurred",
)  # See mps/site.py.
_VALUE_FIELDS = (
    *("observables", "correlations", "entropies", "spectra", "amplitudes", "samples"),
    *("density_matrices", "charge_distributions", "overlap", "matrix_elements"),
)
STORED_AS = "<f4"  # A series has many probes, and an error bar needs only a few digits of them.


class Correlations(Struct, frozen=True):
    qubits: tuple[int, ...]
    values: list[list[float]]  # values[i][j] is <P Q> on qubits[i] and qubits[j], with no means taken away.
    columns: tuple[int, ...] | UnsetType = UNSET  # The qubits that j counts, if they were named apart.

    @property
    def column_qubits(self) -> tuple[int, ...]:
        return self.columns or self.qubits

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.qubits), len(self.column_qubits)


class Amplitude(Struct, frozen=True):
    """<bits|psi>, or a matrix element. On a long chain the parts underflow to 0, but not the logarithm."""

    real: float
    imag: float
    log_magnitude: float | None  # Natural logarithm. None if the amplitude is exactly 0.
    phase: float  # Radians.

    @classmethod
    def of_log(cls, log_magnitude: float, phase: float) -> "Amplitude":
        if log_magnitude == -math.inf:
            return cls(0.0, 0.0, None, 0.0)
        magnitude = math.exp(log_magnitude)
        return cls(magnitude * math.cos(phase), magnitude * math.sin(phase), log_magnitude, phase)

    def __complex__(self) -> complex:
        return complex(self.real, self.imag)


class Point(Struct, frozen=True):
    """It is saved as msgpack, and older releases' points are still read. So a new field needs a default."""

    layer: int
    final: bool  # The run ends here: this is the last layer, or the fidelity has fallen too far.
    gate_index: int = 0
    truncation_error: float = 0.0
    log_fidelity_estimate: float = 0.0
    log_fidelity_pessimistic: float | None = None  # None if release 0.1 read the point.
    magnification: float = 1.0  # The factor in that logarithm which is due to outcomes: see fidelity.py.
    wiped_out: bool = False  # Truncation has left nothing of the state, so the values below mean nothing.
    bond_dimensions: list[int] = []  # Bond i joins qubits i and i+1.
    discarded_weights: list[float] = []  # For each bond, the sum of its gates' discarded shares,
    discarded_amplitudes: list[float] = []  # and the sum of their square roots.
    block_gates: list[int] = []  # For each bond, how many of its gates went by blocks,
    last_block_layers: list[int] = []  # and the layer of the last that did, or -1.
    single_precision_gates: int = 0
    warm_gates: int = 0
    reading: Way = "traversed"
    readout_mismatch: float = 0.0  # Up to release 0.3, a traversal was approximate, and could be off by this.
    observables: dict[str, float] = {}  # Empty if the point was read only to watch the fidelity.
    correlations: dict[str, Correlations] = {}
    entropies: list[float] = []
    spectra: dict[int, list[float]] = {}
    amplitudes: dict[str, Amplitude] = {}
    density_matrices: dict[str, list[list[list[float]]]] = {}  # Each is its real part and its imaginary one.
    charge_distributions: dict[str, list[float]] = {}  # The chance of each count, from 0 on.
    overlap: Amplitude | None = None  # This and the next are read only with a bra.
    matrix_elements: dict[str, Amplitude] = {}
    energy: float | None = None  # This and the next are read only in imaginary time: see energy.py.
    variance: float | None = None
    samples: list[str] = []  # At a final point, or at every point if the request says so.
    bits: str = ""  # Of a dynamic program: character i is classical bit i, as the gates so far have left it.
    probed: bytes = b""  # For this and the next two, see Probes.
    site_totals: bytes = b""
    cuts: bytes = b""
    state_digest: str = ""  # This and the next two are filled in only at a final point.
    kernel_cpu_s: float = 0.0
    critical_path_s: float = 0.0
    reading_cpu_s: float = 0.0  # Of this reading alone.

    def without_values(self) -> "Point":
        """For a state that the user's circuit does not pass through, whose values would mislead."""
        empty = Point(self.layer, self.final)
        return replace(self, **{name: getattr(empty, name) for name in _VALUE_FIELDS})


def decode_points(data: bytes) -> list[Point]:
    """Those of a file, which holds a lone point by itself, and several as a list."""
    found = msgpack.decode(data, type=Point | list[Point])
    return found if isinstance(found, list) else [found]


class Probes(Struct, frozen=True):
    """What error bars need to know of one point. The bytes are arrays of STORED_AS."""

    layer: int
    gate_index: int
    has_values: bool  # Some points are read only to learn when the discarded weight grew.
    wiped_out: bool
    travelled: int  # How many sites an error has probably passed since the first layer: see mps/travel.py.
    probed: bytes  # For each probed bond, the values of PAIR_LETTERS and then its reweighting.
    discarded_weights: bytes  # For every bond, the sum of its gates' discarded shares,
    discarded_amplitudes: bytes  # and the sum of their square roots.
    site_totals: bytes = b""  # Each of SITE_TOTALS, for every site.
    other_order: tuple[int, ...] | None = None  # Of the qubits, unless it is the result's `qubit_order`.
    readout_mismatch: float = 0.0
    compiler_error: float = 0.0  # See mps/allowances.py.
    reach: float | None = None  # A bound on `travelled`. With none, that is the layer.
    reading: Way = "traversed"
    cuts: bytes = b""  # Under a threshold, at the checks and at the end: those of every bond (mps/cuts.py).
    turns: tuple[float, ...] | None = None  # See `Header.turns`.
    repeated_turns: tuple[float, ...] | None = None

    def __post_init__(self) -> None:
        """A point from before 0.2 has no totals, so it gets the most that they can have been.

        Later ones may lack `blurred`, which is then counted only within their amplitudes.
        """
        amplitudes = unpack(self.discarded_amplitudes)
        if missing := SITE_TOTALS[len(unpack(self.site_totals)) // (len(amplitudes) + 1) :]:
            most = {"path_amplitude": amplitudes.sum(), **UNTRACED}
            totals = [[most.get(name, 0.0)] * (len(amplitudes) + 1) for name in missing]
            force_setattr(self, "site_totals", self.site_totals + pack(totals))


def probed_bonds(quantities: Quantities, qubit_count: int) -> list[int]:
    """The bonds near either end of any Pauli string that is read, ascending."""
    qubits = {string[end][0] for string in quantities.pauli_strings() for end in (0, -1)}
    qubits.update(qubit for table in quantities.correlations.values() for qubit in table.all_qubits)
    near = {bond for qubit in qubits for bond in range(qubit - 1 - PROBE_REACH, qubit + 1 + PROBE_REACH)}
    return sorted(near.intersection(range(qubit_count - 1)))


def pack(numbers: Sequence[float] | Sequence[Sequence[float]] | Array) -> bytes:
    return np.array(numbers, STORED_AS).tobytes()


def unpack(data: bytes) -> Array:
    return np.frombuffer(data, STORED_AS).astype(float)
