"""A quench from a ground state: an XXZ chain with Néel order, which melts once its ZZ coupling is lowered.

python examples/quench.py [SPINS]
"""

import sys

import numpy as np

import bondchain

n = int(sys.argv[1]) if sys.argv[1:] else 40


def xxz(coupling):
    return [f"0.25 X{i} X{i + 1} + 0.25 Y{i} Y{i + 1} + {coupling / 4} Z{i} Z{i + 1}" for i in range(n - 1)]


pinning = f"-0.5 Z0 + 0.5 Z{n - 1}"  # It chooses one of the two Néel orders, whose levels are very close.
ground = bondchain.ground_state([*xxz(4.0), pinning], 32, start_bits=[i % 2 for i in range(n)])
print(f"energy {ground.energy:.8f}, variance {ground.variance:.1e}")

pair, times = f"Z{n // 2 - 2} Z{n // 2 + 1}", np.linspace(0, 5, 11)
series = bondchain.evolve(
    xxz(0.5), times, 256, pair, start_state=ground, tolerance=1e-3, trust="estimate"
).series
for time, (value,), (error,) in zip(series.times, series.values, series.estimated_errors, strict=True):
    print(f"t = {time:.1f}  <{pair}> = {value:.6f} ± {error:.1e}")
