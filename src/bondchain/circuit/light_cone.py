"""Leave out the gates that cannot affect the observables, and the qubits that then have nothing to do.

Carry an observable backwards through the circuit, as O -> G†OG. A gate that commutes with it changes nothing.
We do not follow O itself, but only which Pauli *letters* it may have on each qubit. A gate commutes with it
if, on each of the gate's qubits, one of the two has no letter, or both have the same single letter.
Any other gate is kept, and adds its letters to the observable's.

    letters      0    1    2    3
    Z0           Z                    what is read
    rx(0)        XZ                   kept
    rzz(0, 1)    XZ   Z               kept
    rzz(1, 2)    XZ   Z               left out: only Z meets Z
    rx(3)        XZ   Z               left out, and so are the qubits 2 and 3

So a round of commuting gates widens the cone by one qubit, in whatever order they were written. Letters are
only ever added, so the gates that are kept also serve any earlier reading of the same observables.
"""

import numpy as np

from bondchain.circuit.operations import NONE, Operations, fuse
from bondchain.mps.tensor import Array
from bondchain.readout.request import LETTER_BITS

ROUNDING = 1e-15  # A letter with no more weight than this in a gate is taken to be absent.


def light_cone(operations: Operations, letters_read: bytes) -> tuple[Operations, tuple[int, ...]]:
    """The gates that matter, on the qubits that are kept, numbered anew; and those qubits' old numbers.

    The circuit must not be fused yet, as that would hide which gates commute. Its barriers stay.
    """
    operations = _with_sandwiches_fused(operations)
    rows, is_read = operations.rows.copy(), np.frombuffer(letters_read, np.uint8) != 0
    is_barrier, is_kept = rows[:, 0] == NONE, _is_kept(operations, letters_read)
    wires = rows[is_kept, :2]
    qubits = np.union1d(wires[wires != NONE], np.flatnonzero(is_read))
    if len(qubits) == 0:  # Only the identity is read, but a chain needs a site.
        qubits = np.zeros(1, int)

    # Two barriers with no gate between them would be one point of a series. So an identity stands in.
    steps = np.cumsum(is_barrier)
    has_lost_all = ~is_barrier & ~np.isin(steps, steps[is_kept])
    stand_ins = np.flatnonzero(has_lost_all & ~np.append(False, has_lost_all[:-1]))
    rows[stand_ins], is_kept[stand_ins] = (qubits[0], NONE, len(operations.matrices)), True
    matrices = np.concatenate([operations.matrices, [np.diag([1, 1, 0, 0])]])

    rows = rows[is_kept | is_barrier]
    rows[:, :2] = np.where(rows[:, :2] == NONE, NONE, np.searchsorted(qubits, rows[:, :2]))
    return Operations(rows, matrices), tuple(qubits.tolist())


def among(kept_qubits: tuple[int, ...], order: tuple[int, ...]) -> tuple[int, ...]:
    """An order of the kept qubits, in their old numbers. The empty order is the ascending one."""
    return tuple(kept_qubits[each] for each in order) or kept_qubits


def _with_sandwiches_fused(operations: Operations) -> Operations:
    """A *sandwich* is three gates in a row such as cx, rz, cx. As one `rzz` it commutes with far more."""
    rows = operations.rows.copy()
    before, filling, after = rows[:-2], rows[1:-1], rows[2:]
    has_one_pair = (before[:, 1] != NONE) & np.all(before[:, :2] == after[:, :2], axis=1)
    is_filled = (filling[:, 1] == NONE) & np.any(filling[:, :1] == before[:, :2], axis=1)
    starts = np.flatnonzero(has_one_pair & is_filled)
    starts = starts[~np.isin(starts - 2, starts)]  # Two sandwiches must not share a gate.
    if len(starts) == 0:
        return operations

    # Sandwich k moves to the qubits 2k and 2k + 1, so that it is fused with nothing else.
    apart = rows[starts[:, None] + np.arange(3)]
    wires = apart[:, :, :2]
    moved = 2 * np.arange(len(starts))[:, None, None] + (wires != wires[:, :1, :1])
    apart[:, :, :2] = np.where(wires == NONE, NONE, moved)
    fused = fuse(Operations(apart.reshape(-1, 3), operations.matrices), 2 * len(starts))
    assert len(fused.rows) == len(starts), "a sandwich did not become one gate"
    rows[starts[fused.rows[:, 0] // 2], 2] = fused.rows[:, 2] + len(operations.matrices)
    rows = np.delete(rows, np.append(starts + 1, starts + 2), axis=0)
    return Operations(rows, np.concatenate([operations.matrices, fused.matrices]))


def _is_kept(operations: Operations, letters_read: bytes) -> Array:
    rows, matrices = operations.rows[::-1], operations.matrices
    firsts, seconds, numbers = rows.T
    by_qubit = matrices.reshape(-1, 2, 2, 2, 2)  # The two qubits going out, and then going in.
    of_lone_qubit = _letters(matrices[:, :2, :2])[numbers] * (firsts != NONE)
    of_first = np.where(seconds == NONE, of_lone_qubit, _letters(by_qubit.transpose(0, 1, 3, 2, 4))[numbers])
    of_second = _letters(by_qubit.transpose(0, 2, 4, 1, 3))[numbers] * (seconds != NONE)

    single_letters = LETTER_BITS.values()
    clashes = [
        [bool(own and other) and not (own == other and own in single_letters) for other in range(8)]
        for own in range(8)
    ]
    letters, is_kept = [*letters_read, 0], bytearray()  # The last entry is for NONE, and stays 0.
    for first, second, on_first, on_second in zip(
        firsts.data, seconds.data, of_first.data, of_second.data, strict=True
    ):
        matters = clashes[letters[first]][on_first] or clashes[letters[second]][on_second]
        is_kept.append(matters)
        if matters:
            letters[first] |= on_first
            letters[second] |= on_second
    return np.frombuffer(is_kept, bool)[::-1]


def _letters(blocks: Array) -> Array:
    """The letters that each gate has on one qubit, from blocks[gate, going out, going in, ...]."""
    parts = {
        "X": blocks[:, 0, 1] + blocks[:, 1, 0],
        "Y": blocks[:, 0, 1] - blocks[:, 1, 0],
        "Z": blocks[:, 0, 0] - blocks[:, 1, 1],
    }
    letters = np.zeros(len(blocks), np.uint8)
    for letter, part in parts.items():
        is_present = np.maximum(abs(part.real), abs(part.imag)) > ROUNDING
        letters[is_present.any(axis=tuple(range(1, part.ndim)))] |= LETTER_BITS[letter]
    return letters
