"""S(q, ω) of the Heisenberg chain, from a DMRG state: python examples/structure_factor.py [SPINS STEPS]"""

import sys

import matplotlib.pyplot as plt
import numpy as np
import tenpy
from qiskit import QuantumCircuit

import bondchain

(n, steps), dt = map(int, sys.argv[1:] or (50, 60)), 0.2
model = tenpy.XXZChain({"L": n, "Jxx": 1.0, "Jz": 1.0, "hz": 0.0})
ground = tenpy.MPS.from_lat_product_state(model.lat, [["up"], ["down"]])
energy = tenpy.algorithms.dmrg.run(ground, model, {"trunc_params": {"chi_max": 100, "svd_min": 1e-7}})["E"]

circuit = QuantumCircuit(n)
circuit.z(n // 2)
for _ in range(steps):
    for first, angle in (0, dt / 4), (1, dt / 2), (0, dt / 4):
        for gate in circuit.rxx, circuit.ryy, circuit.rzz:
            gate(angle, range(first, n - 1, 2), range(first + 1, n, 2))
    circuit.barrier()
result = bondchain.run(circuit, 128, start_state=ground, bra=ground, at_barriers=True)

t, x = dt * np.arange(1, steps + 1), np.arange(n) - n // 2
correlator = np.exp(1j * energy * t)[:, None] * result.series.matrix_elements / 4  # <Sz(x, t) Sz(0, 0)>
q, omega = np.linspace(0, 2 * np.pi, 201), np.linspace(0, 4, 201)
in_time = dt * np.exp(1j * np.outer(omega, t) - 4 * (t / t[-1]) ** 2)  # With a Gaussian window.
at_equal_times = ground.correlation_function("Sz", "Sz", sites2=[n // 2])[:, 0]
spectrum = (dt * at_equal_times + 2 * in_time @ correlator).real @ np.cos(np.outer(x, q))
print(f"At the last time, the autocorrelation is {correlator[-1, n // 2]:.8f}")

plt.colorbar(plt.pcolormesh(q, omega, spectrum, cmap="magma", vmin=0), label="S(q, ω)")
plt.plot(q, np.pi / 2 * abs(np.sin(q)), "w:", q, np.pi * np.sin(q / 2), "w:")  # The two spinons' edges.
plt.gca().set(xlabel="q", ylabel="ω / J")
plt.savefig("structure_factor.png")
