# Gradients by the adjoint method

## The problem

Shifts take two runs for each parameter: 52 s for one gradient of 735. A prototype kept the state after each layer, carried the target back, and contracted
the whole chain in NumPy for each layer. It took 0.21 s there, 3.7 s at twice the depth, and 1.7 s for an energy.

All times here are single runs on one core of a busy host. [The last section](#on-a-quiet-host) has the quiet ones.

## What was built

- **Environments are kept.** A gate that both states undo changes only those of its own bond. A staircase of 59 layers on 50 qubits would otherwise contract 2,950 sites from each side, for 294 gates.
- **They use the kernel's contractions,** and so its blocks. With the first change, the deeper gradient fell from 3.7 s to 1.2 s. The two were not timed apart.
- **The router sees stand-ins** (`circuit/chain/lineup.py`), because fusing would lose which factor has which parameter. The density method shares that, and the replay of layers that do not fit (`system/replay.py`).
- **A gate's slope comes from four shifts of its own matrix,** which is exact for every standard gate. Any other gate with a parameter is opened. Qiskit applied the modifiers of such gates, [which was wrong](../bugs/circuits/a-gradient-ran-another-circuit.md).
- **The bra of a mean is (H − ⟨H⟩)|ψ⟩,** cut by its exact density matrix. Its operators are I, Z, S+ and S−, chosen among their own rows, so that a charge's zeros survive.
- **The bra's cutoff is 1e-12.** Using that for both states moved slopes by 7e-7 at most, and 1e-10 by 3e-6.
- **Free memory is read once.** Asking for each site took 0.09 s of 1.3 s.

## When to warn

This rule [was wrong, and is replaced](../bugs/results/slopes-were-far-off-with-no-warning.md).

On 14 qubits we compared six circuits, a mean and a fidelity each, at caps 8 to 96 with the exact slopes. From a discarded weight of 1e-3 on, the relative error was 0.25 to 2 times that weight.
Below it, a fidelity's could be far more than the weight, but stayed under 4e-4. So the warning comes at 3e-3.

## What misses the aim of 8 runs

A mean of a shallow circuit. Its state is at the cap only in the last layers, if at all, but the bra is at the cap in all of them. And making the bra costs 25 environments for a Heisenberg chain,
in dense double precision: 3.2 s of 4.4 s at cap 128, near NumPy's peak.

Only the part of the bra in the state's tangent space matters. To differentiate the update itself would carry just that, with no eigenproblem, at the state's own bonds.
It was not built. Where a slope raises a bond, as at angles of 0, that part is not enough, and the slope would be silently wrong. It would need a test for such points, and today's method beside it.

## On a quiet host

On 50 qubits and one core. These are medians of three, from `python -m benchmarks.gradients` at 07df8ae9.

| Circuit, cap | Value | Parameters | Seconds | In runs |
|---|---|---|---|---|
| 3 Trotter steps, 64 | Fidelity | 735 | 0.14 | 2.7 (2.2–3.3) |
| 6 steps, 128 | Fidelity | 1,470 | 1.0 | 3.8 (3.5–3.9) |
| 3 steps, 64 | Energy | 735 | 0.55 | 18 (16–20) |
| 6 steps, 128 | Energy | 1,470 | 5.1 | 23 (21–26) |
| `efficient_su2`, 3 repeats, 32 | Energy | 400 | 0.12 | 5.1 (4.4–5.3) |
| 6 repeats, 64 | Energy | 700 | 1.2 | 16 (16–18) |
| 40 repeats, 32 | Energy | 4,100 | 1.4 | 4.4 (3.8–4.5) |

An energy costs most where a run reaches the cap only in its last layers, as the second state is there in all of them.

Compressing into 3 steps took 9.0 s (8.7–10.3), and with qiskit-addon-aqc-tensor 0.3.1 on JAX 56 s (51–87), to the same fidelity.
Into 6 steps it took 73 s (64–74). That package had not given the first of 64 gradients when it was stopped, after 215 s.
