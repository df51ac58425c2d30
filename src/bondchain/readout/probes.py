"""Probes: what a reading records, beside the observables, so that two bond caps can give error bars.

The change in one observable between two caps can be small by accident. So a run that is asked for probes
also reads all 15 Pauli strings on each pair of neighbouring qubits near an observable. Together they say how
far the state has changed there, whatever the observable happened to do.

It also reads the *reweighting* of each such bond. A truncation is a projection, so it takes weight from
whatever is correlated with the states that it discards, however far away. A bond's stored Schmidt values do
not learn of that, but the sweep of a reading does, and the reweighting is how far the two disagree.
It is small unless the whole chain's losses add up, as they do in one branch of a cat state.
"""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from bondchain.mps.site import Array
from bondchain.readout.request import Quantities

PROBE_REACH = 2  # Bonds that are probed on either side of a qubit, beyond its own two.
PAIR_LETTERS = [left + right for left in "IXYZ" for right in "IXYZ"][1:]
STORED_AS = "<f4"  # A series has many of these numbers, and a bar needs only a few digits of them.


class Probes(Struct, frozen=True):
    """Of one point in time. The bytes are arrays of STORED_AS."""

    layer: int
    gate_index: int
    has_values: bool  # Some points are read only to learn when the discarded weight grew.
    wiped_out: bool
    has_warm_gates: bool
    travelled: int  # How many sites an error can have passed since the first layer: see travel.py.
    probed: bytes  # For each probed bond, the values of PAIR_LETTERS and then its reweighting.
    least_weights: bytes  # For every bond: the smallest weight that it keeps, or 0 below the cap,
    discarded_weights: bytes  # the sum of its gates' discarded shares,
    discarded_amplitudes: bytes  # and the sum of their square roots.


def probed_bonds(quantities: Quantities, qubit_count: int) -> list[int]:
    """The bonds near either end of any Pauli string that is read, ascending."""
    strings = (string for terms in quantities.observables.values() for _, string in terms if string)
    qubits = {string[end][0] for string in strings for end in (0, -1)}
    qubits.update(qubit for table in quantities.correlations.values() for qubit in table.qubits)
    near = {bond for qubit in qubits for bond in range(qubit - 1 - PROBE_REACH, qubit + 1 + PROBE_REACH)}
    return sorted(near.intersection(range(qubit_count - 1)))


def pack(numbers: Sequence[float] | Array) -> bytes:
    return np.array(numbers, STORED_AS).tobytes()


def unpack(data: bytes) -> Array:
    return np.frombuffer(data, STORED_AS).astype(float)
