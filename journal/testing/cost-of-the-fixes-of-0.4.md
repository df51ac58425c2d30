# What the fixes after 37afcbba cost

37afcbba and b71f7507 took turns on a quiet host of 32 virtual cores (AMD EPYC), three times each. The first two rows had the whole host, and the others a core each, side by side. Seconds.

| Job | 37afcbba | b71f7507 | Medians' ratio |
|---|---|---|---|
| The README's climb on 1,000 qubits, with `--dir` | 5.88, 5.93, 6.35 | 5.71, 5.72, 5.93 | 0.96 |
| The circuit of `make demo`, with `--dir` | 2.62, 2.66, 3.07 | 2.64, 2.92, 2.86 | 1.08, within the scatter |
| Quench `driven` | 0.72, 0.77, 0.68 | 0.75, 0.85, 0.80 | 1.11 |
| Quench `tilted` | 0.44, 0.42, 0.45 | 0.43, 0.45, 0.63 | 1.02 |
| Quench `ions` | 6.50, 6.88, 6.73 | 6.67, 7.03, 7.11 | 1.04 |
| Ground state `gapped` | 0.90, 0.91, 0.92 | 1.61, 1.88, 1.61 | **1.77** |
| Ground state `heisenberg` | 1.53, 1.55, 1.62 | 3.00, 3.42, 2.93 | **1.94** |
| Ground state `frustrated` | 20.9, 22.6, 21.9 | 25.9, 30.0, 27.6 | **1.26** |
| Ground state `long`, not converged | 31.3, 33.5, 32.7 | 30.8, 34.2, 32.3 | 0.99 |
| Density, `kicks-60` | 0.89, 0.96, 0.96 | 0.89, 1.02, 1.18 | 1.06 |
| Density, `xxz-40` | 3.73, 4.18, 3.77 | 3.77, 4.03, 4.04 | 1.07 |
| Density, `grid-40` | 0.87, 1.10, 0.88 | 0.87, 0.97, 0.89 | 1.01 |
| Gradient `deep-fidelity` | 0.94, 1.04, 0.96 | 1.00, 1.08, 1.03 | 1.07 |
| Gradient `deep-energy` | 4.55, 4.84, 4.77 | 4.65, 4.99, 4.81 | 1.01 |

The errors were the same, but for `driven`: 1.4e-5 for 1.2e-5. The density method's largest estimates grew from 0.083 to 0.50, from 0.0063 to 0.0076, and from 0.022 to 0.044.
Ground states pay for [their second start](../hamiltonians/second-start.md). The commands are `benchmarks.hamiltonians`, `benchmarks.density speed` and `benchmarks.gradients cost`.

Large bonds, long series and several hosts were not timed.
