"""A *model* is what the compiler takes in place of a circuit: a Hamiltonian, and the steps to take with it.

It holds no matrices. So a cluster makes those itself, and no upload can bring one that is not unitary.
A step is a few *ramps*. Each applies all terms once for its own length of time, forwards and backwards in
turn (splitting.py). hamiltonians/ chooses the ramps.
"""

from itertools import pairwise
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from bondchain.circuit.refusals import MAX_QUBITS, Refusal
from bondchain.errors import BadInput, Corrupt
from bondchain.mps.gate import Truncation
from bondchain.mps.program import MAX_HEADER_BYTES, Header
from bondchain.readout.request import MAX_POINTS, MAX_WEIGHT, PauliSum
from bondchain.results.ladder import Ladder

MAGIC = b"bondchain model 1\n"
WIDEST_TERM = 8  # In qubits. Each beyond two costs two more gates in every ramp, and entangles on the way.
MOST_COOLED_BYTES = MAX_HEADER_BYTES - 2**20  # A header holds the terms, beside the orders of the qubits.

_Number = Annotated[float, Meta(gt=-MAX_WEIGHT, lt=MAX_WEIGHT)]
_Qubit = Annotated[int, Meta(ge=0)]
_Factor = tuple[_Qubit, Annotated[str, Meta(pattern="^[XYZ]$", max_length=1)]]
_String = Annotated[tuple[_Factor, ...], Meta(max_length=WIDEST_TERM)]


class BitPattern(Struct, frozen=True, array_like=True):
    """Bits that two qubits have together."""

    qubits: tuple[_Qubit, _Qubit]
    bits: tuple[bool, bool]
    # For each, a third qubit whose bit is first added to its own, or None.
    added: tuple[_Qubit | None, _Qubit | None] = (None, None)

    @property
    def all_qubits(self) -> list[int]:
        return sorted([*self.qubits, *{each for each in self.added if each is not None}])


class Ramps(Struct, frozen=True, forbid_unknown_fields=True):
    lengths: list[_Number]  # An even number. Some are negative.
    # [ramp, part]: the drives of the first group of terms, and those of all other groups.
    outer_drives: list[list[_Number]]
    inner_drives: list[list[_Number]]
    readings: list[int]  # For each time, the number of ramps before it.


class SpinModel(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    name: str
    qubit_count: Annotated[int, Meta(ge=1, le=MAX_QUBITS)]
    # Sums of Pauli strings, each with a drive of its own. The energy of a cooling run is that of the first.
    parts: Annotated[list[list[tuple[_Number, _String]]], Meta(min_length=1)]
    times: Annotated[tuple[_Number, ...], Meta(min_length=1, max_length=MAX_POINTS)]
    step: _Number  # The longest.
    ramps: Ramps
    longer: Ramps | None = None  # With twice the step, for a ladder.
    cools: bool = False  # Time is imaginary.
    real_ramp_count: Annotated[int, Meta(ge=0)] = 0  # It is real in so many ramps at the start all the same.
    forbidden: tuple[
        BitPattern, ...
    ] = ()  # Cooling takes these out, lest it magnify what rounding puts there.
    key_suffix: str = ""  # One call may take several jobs, which then share a folder.

    @property
    def num_qubits(self) -> int:
        """As a circuit of Qiskit's has it."""
        return self.qubit_count

    def encoded(self) -> bytes:
        return MAGIC + msgspec.msgpack.encode(self)


def decode_model(data: bytes) -> SpinModel:
    try:
        model = msgspec.msgpack.decode(data.removeprefix(MAGIC), type=SpinModel)
    except msgspec.DecodeError as error:
        raise Corrupt(f"the model is malformed: {error}") from None
    if (model.forbidden or model.real_ramp_count) and not model.cools:
        raise Corrupt("the model does not cool, but has fields that are only for cooling")
    supports = [[qubit for qubit, _ in string] for part in model.parts for _, string in part]
    supports += [pattern.all_qubits for pattern in model.forbidden]
    if not all(a < b for qubits in supports for a, b in pairwise([*qubits, model.qubit_count])):
        raise Corrupt("the model has a term whose qubits do not ascend, or do not exist")
    if not all(_fits(ramps, model) for ramps in (model.ramps, model.longer) if ramps):
        raise Corrupt("the model's ramps do not fit its parts or its times")
    return model


def _fits(ramps: Ramps, model: SpinModel) -> bool:
    readings, count = ramps.readings, len(ramps.lengths)
    return (
        len(ramps.outer_drives) == len(ramps.inner_drives) == count
        and all(len(row) == len(model.parts) for row in ramps.outer_drives + ramps.inner_drives)
        and len(readings) == len(model.times)
        and all(a < b and b % 2 == 0 for a, b in pairwise([-1, *readings]))
        and readings[-1] == count
    )


def check_fits_header(cooled: PauliSum) -> None:
    if len(msgspec.msgpack.encode(cooled)) > MOST_COOLED_BYTES:
        problem = f"the Hamiltonian's {len(cooled):,} terms take over {MOST_COOLED_BYTES >> 20} MiB."
        raise Refusal(problem, "a ground state can have about 400,000 terms. Take a shorter chain.")


def check_suits_settings(header: Header, truncation: Truncation, ladder: Ladder | None) -> None:
    """Raises BadInput. Cooling leaves the Schmidt values rough, and all of these rely on them."""
    has_shortcut = truncation.precision != "double" or truncation.threshold or truncation.rule
    if header.is_cooling and (ladder or has_shortcut):
        raise BadInput("a ground state needs one cap, no threshold, plain truncation and double precision.")
    has_both_steps = header.longer is not None
    if ladder and not bool(header.times) == has_both_steps == bool(ladder.has_longer_step):
        raise BadInput("a ladder has a rung with a longer step if its job is a model with two sets of ramps.")
    if truncation.has_longer_step:
        raise BadInput("only a rung of a ladder can have the longer step.")
