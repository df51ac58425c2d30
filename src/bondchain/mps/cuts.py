"""What a bond notes of its single cuts, in a run with a threshold. kernel/batch.c writes it.

A climb to a tolerance holds each gate's cut against the same gate's at a higher threshold, since a bond's
totals let one large cut that shrinks hide many small ones that do not. A site cannot carry a number for each
of its gates. So it has one for each layer modulo PERIOD, and a run reads those at up to 16 checks. That tells
all gates apart in up to 960 layers, and beyond that the gates of any step whose length divides PERIOD.
"""

from collections.abc import Iterable

import numpy as np

from bondchain.mps.tensor import Array

PERIOD = 60
CUTS = np.dtype(
    [
        ("work_s", "<f8"),  # A count of the gates' multiplications, as seconds of a typical core.
        ("widest", "<f4"),  # The largest that the bond has been.
        ("largest", "<f4"),  # The largest amplitude of one cut, which is the root of the share that it took.
        ("at_cap", "<f4"),  # The sum of the amplitudes of those cuts that the cap made,
        ("heaviest_at_cap", "<f4"),  # and a bound on the amplitude of any one state that they dropped.
        ("by_layer", "<f4", PERIOD),  # The sums of the amplitudes.
    ]
)


def joined_cuts(of_sites: Iterable[bytes]) -> bytes:
    """As an array of CUTS. A site leaves out trailing zeros, and so has nothing without a threshold."""
    return b"".join(each.ljust(CUTS.itemsize, b"\0") for each in of_sites)


def unpack_cuts(data: bytes) -> Array:
    return np.frombuffer(data, CUTS)
