"""A quench from a ground state that TeNPy has found, with more steps for as long as the cap holds out.

python examples/quench.py [SPINS]
"""

import sys

from qiskit import QuantumCircuit
from tenpy import MPS, SpinChain, TwoSiteDMRGEngine

import bondchain

n, dt = int(sys.argv[1]) if sys.argv[1:] else 40, 0.1
model = SpinChain({"L": n, "Jz": 4.0, "conserve": "Sz"})  # An XXZ chain with Néel order.
psi = MPS.from_lat_product_state(model.lat, [["up"], ["down"]])
TwoSiteDMRGEngine(psi, model, {"trunc_params": {"chi_max": 64}}).run()

steps = QuantumCircuit(n)  # Ten Trotter steps with Jz = 0.5, where the order melts.
for _ in range(10):
    for i in [*range(0, n - 1, 2), *range(1, n - 1, 2)]:
        for exchange, coupling in (steps.rxx, 1), (steps.ryy, 1), (steps.rzz, 0.5):
            exchange(coupling * dt / 2, i, i + 1)
    steps.barrier()

ground, pair = bondchain.State.from_tenpy(psi), f"Z{n // 2 - 2} Z{n // 2 + 1}"
print(f"t = 0.0  <{pair}> = {ground.read(pair).values[0]:.6f}")
result = bondchain.run(steps, 128, pair, start_state=ground, at_barriers=True, keep_state=True)
while len(result.series) < 50 and result.truncation_error < 1e-6:
    result = bondchain.run(steps, after=result)  # The same cap and readings, and one series.
for step, (value,) in list(enumerate(result.series.values, start=1))[4::5]:
    print(f"t = {step * dt:.1f}  <{pair}> = {value:.6f}")
print(f"{result.counts.block_gates} of the last {result.gate_count} gates went by blocks")
