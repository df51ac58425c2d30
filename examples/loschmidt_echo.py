"""The Loschmidt echo of an Ising quench: python examples/loschmidt_echo.py [QUBITS STEPS]

An ordered, entangled state evolves in a strong field. The rate -ln|<start|now>|² / n has cusps at the times
of the dynamical phase transitions.
"""

import sys

from qiskit import QuantumCircuit

import bondchain

(n, steps), dt, field = map(int, sys.argv[1:] or (200, 60)), 0.05, 2.0

preparation = QuantumCircuit(n)
preparation.ry(0.3, range(n))
preparation.rxx(0.2, range(n - 1), range(1, n))
start = bondchain.run(preparation, 64, keep_state=True).state

quench = QuantumCircuit(n)
for _ in range(steps):
    quench.rx(-field * dt, range(n))
    for first in 0, 1:
        quench.rzz(-2 * dt, range(first, n - 1, 2), range(first + 1, n, 2))
    quench.rx(-field * dt, range(n))
    quench.barrier()

# The usual cutoff would show in the eighth digit of the rates.
series = bondchain.run(quench, 64, "I", start_state=start, bra=start, cutoff=1e-24, at_barriers=True).series
for step, (echo, log) in enumerate(zip(series.overlap, series.log_overlap, strict=True), 1):
    print(f"t = {step * dt:.2f}   rate {-2 * log / n:.8f}   amplitude {echo:.6e}")
