# Accuracy, calibration and fuzzing before release 0.3

These are the runs behind [docs/accuracy.md](../../docs/accuracy.md). **None found a fault.** They shared four cores of an EPYC, with the build for AVX-512.
The kernel is that of 7a6028b3. The first two commands began at e34890f8, and `make fuzz` ran at 3f6231d5. Between those two, nothing changed in `mps/`, `circuit/`, `readout/`, `reference/` or `results/`.

| Command | What ran | Failures | CPU minutes |
|---|---|---|---|
| `make accuracy`, seed 1334890916 | 128 runs of 23 cases. The highest ratio of errors was 1.12, for a limit of 1.5 | 0 | 90 |
| `make calibration` | 817,042 values in 40 families. Of those, 498,139 got a bar, and every bar held. Then the search's 5,010 circuits | 0 | 75 |
| `make fuzz`, under the sanitisers for addresses and undefined behaviour | 5,880 cases in 33 targets: 4,314 compared, 1,500 refused, 9 undamaged, and 57 with no answer from Qiskit | 0 | 23 |
| ... its targets `gates`, `blocks` and `lent_gates`, for two more minutes each | 374 cases | 0 | |
| ... all again at 8184b267, after a late fix to how threads wait for a lock | 511 cases. The cores were far more crowded | 0 | |

That fix changes no arithmetic. The first two commands were not run again after it.

## Each new route against an SVD, and over 4,000 layers

| Route | 200,000 structured gates | 4,000 layers |
|---|---|---|
| The reach of eigenvectors | [Earlier](../gate/reach.md#how-it-was-checked) | Earlier, and in `make accuracy` below |
| Two stages, with either band | [Earlier](../gate/two-stages.md#how-it-was-checked), with lowered thresholds | Earlier, in the same way. No cap below is large enough for them |
| Mixed precision | [Earlier](../gate/mixed-precision.md#how-it-was-checked) for dense gates. By blocks, **now**, in a fifth of the sweep below | In `make accuracy` below |
| Compensated truncation | **Now** | [Earlier](../gate/compensated-truncation.md), in four families |
| Lent gates | **Now** | **Now** |

`python -m tests.mps.kernel.sectors` is new. It draws pairs of one to four sectors with awkward spectra, often equal in all of them. Each is split plainly and with compensation, and one of the two again in parts.
The plain split is held against the known singular values, with the limits of the older sweeps. The compensated one must follow its rule and report its true infidelity, and the lent one must have the same bits.
Of seeds 0 to 199,999, 129,147 went in double precision, 32,254 in single and 38,599 in mixed. None had a fault, and nor had 100 larger ones from seed 10,000,000 on.
Only those 100, with sectors of 100 to 260 states, are large enough to be cut into slices.

The sweep's first draft failed for two mistakes of its own. It divided by weights of zero, and so gave the kernel NaN, which was refused. And it limited a row's gain after normalising the cut state, where the rule does so before.

Two random circuits of 4,000 layers had every gate lent to three machines in one process: 30,000 gates with Z2 at cap 72, of which 5,988 went in single precision, and 22,000 compensated ones with U(1) at cap 40. Each had the bits of the whole gate.

`tests.mps.kernel.spectra` ran again, on 200,000 seeds from 2,000,000 on: 13,270 gates in single precision, no fault and no slower route. A repeat of `tests.mps.kernel.graded` was cut off by its time limit, with no result.

## The shortcuts

Each figure is the root-mean-square error with that shortcut, over the error with none. The share of values outside their bars rounds to 0% in every run.
The highest ratio was 1.14 with seed 859248834, and 1.27 in [earlier runs](against-release-0.1.md#the-accuracy-of-the-shortcuts).

| Circuit | Qubits × layers | Cap | Error with none | Single | Mixed | Blocks | Stretches | Warm | All | No bar |
|---|---|---|---|---|---|---|---|---|---|---|
| `steps` | 1500 × 4000 | 16 | 1.6e-02 | 1.00 | 1.00 |  | 1.00 | 1.00 | 1.00 | 100% |
| `steps` | 1500 × 600 | 32 | 2.1e-06 | 1.00 | 1.00 |  | 1.00 | 0.90 | 0.90 | 0% |
| `steps_z2` | 1500 × 1000 | 24 | 5.6e-06 | 1.00 | 1.00 | 0.89 | 1.00 | 1.02 | 0.96 | 0% |
| `echo` | 1500 × 100 | 64 | 1.7e-01 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 100% |
| `hopping` | 1500 × 20 | 96 | 2.4e-06 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 | 0% |
| `steps` | 48 × 4000 | 64 | 7.6e-05 | 1.00 | 0.99 |  |  | 1.01 | 1.00 | 2% |
| `steps_z2` | 48 × 4000 | 48 | 4.6e-06 | 1.00 | 0.99 | 1.12 |  | 0.97 | 1.11 | 0% |
| `steps_u1` | 48 × 4000 | 64 | 1.3e-05 | 1.00 | 0.99 | 1.09 |  | 1.03 | 1.12 | 0% |
| `echo` | 40 × 4000 | 64 | 1.8e-01 | 1.00 | 1.00 | 1.00 |  | 1.00 | 1.00 | 100% |
| `echo` | 24 × 400 | 256 | 1.2e-02 | 1.00 | 1.00 | 1.00 |  | 1.00 | 1.00 | 100% |
| `wide_steps` | 20 × 200 | 256 | 1.3e-04 | 1.00 | 1.00 |  |  | 1.00 | 1.00 | 0% |
| `disordered` | 18 × 4000 | 32 | 1.1e-03 | 0.99 | 1.02 | 1.03 |  | 1.03 | 1.10 | 100% |
| `tilted` | 16 × 4000 | 32 | 6.7e-04 | 1.00 | 1.00 |  |  | 1.00 | 1.00 | 0% |
| `tilted` | 12 × 4000 | 64 | 1.3e-06 | 1.00 | 1.00 |  |  | 1.00 | 1.00 | 0% |
| `random_chain` | 16 × 200 | 64 | 3.1e-08 | 1.00 | 1.00 |  |  | 1.02 | 1.02 | 0% |
| `random_chain` | 16 × 400 | 64 | 5.7e-08 | 1.00 | 1.00 |  |  | 1.10 | 1.10 | 0% |
| `random_chain` | 16 × 4000 | 64 | 6.5e-07 | 1.00 | 1.00 |  |  | 1.01 | 1.01 | 0% |
| `held` | 14 × 400 | 32 | 1.7e-05 | 0.99 | 0.99 |  |  | 1.00 | 1.00 | 0% |
| `held` | 14 × 4000 | 32 | 1.7e-05 | 0.99 | 0.99 |  |  | 1.00 | 1.00 | 0% |
| `held` | 14 × 16000 | 32 | 1.7e-05 | 0.99 | 0.99 |  |  | 1.00 | 1.00 | 0% |
| `held` | 14 × 4000 | 64 | 3.9e-07 | 1.00 | 1.00 |  |  | 1.00 | 1.00 | 0% |
| `rocked` | 14 × 4000 | 64 | 1.2e-07 | 1.00 | 1.00 |  |  | 0.99 | 0.99 | 0% |
| `rocked` | 16 × 1000 | 128 | 1.9e-09 | 1.00 | 0.99 |  |  | 1.04 | 1.04 | 0% |

Most cases discard too little for single precision. Only the two echoes at cap 64 had over 1% of their gates in it.

## Bars and estimates

`benchmarks/calibration/held-out.json` came out unchanged. The *worst error* is that of the same Pauli pattern anywhere on the chain, or of the same table.
These are the 16 hard families. The last, `eagle`, is IBM's circuit of 127 qubits.

| Family | Values | Given a bar | Median bar ÷ error | Covered by estimates | Median estimate ÷ worst error | ... ÷ own error | Worst miss, in estimates |
|---|---|---|---|---|---|---|---|
| link between unlike leads | 30,123 | 20% | 93.3 | 99.9% | 1.6 | 15.1 | 3.6 |
| moving impurity | 36,895 | 20% | 992.1 | 99.9% | 1.2 | 23.4 | 2.9 |
| deep resonant level | 14,873 | 16% | 1666.0 | 99.6% | 1.2 | 9.4 | 2.3 |
| xxz with a weak bond | 16,201 | 72% | 319.6 | 99.7% | 2.2 | 12.8 | 9.5 |
| cat in fine steps | 46,644 | 41% | 384.1 | 100.0% | 4.7 | 28.0 | 0.8 |
| cat under dimerised hops | 70,082 | 43% | 169.3 | 100.0% | 5.7 | 11.3 | 2.2 |
| ghz in a transverse field | 30,426 | 31% | 1951.0 | 100.0% | 21.2 | 82.5 | 1.1 |
| wide quasiperiodic chain | 101,253 | 71% | 197.2 | 99.9% | 0.8 | 11.7 | 2.9 |
| long tilted heisenberg | 28,056 | 78% | 498.8 | 100.0% | 3.6 | 12.1 | 2.3 |
| first cx layers | 17,302 | 44% | 240.7 | 100.0% | 3.7 | 16.8 | 1.5 |
| first strong matchgates | 16,042 | 97% | 281.8 | 99.4% | 1.9 | 21.0 | 10.0 |
| first kicks near duality | 17,278 | 30% | 76.4 | 100.0% | 4.7 | 12.3 | 0.7 |
| fine tilted xxz | 15,994 | 64% | 243.8 | 99.6% | 3.6 | 20.5 | 7.0 |
| xy in a transverse field | 18,818 | 88% | 502.6 | 99.9% | 3.6 | 16.6 | 2.0 |
| kicked ladder | 22,803 | 100% | 341.9 | 99.9% | 6.9 | 11.9 | 2.0 |
| eagle | 5 | 0% | none | 100.0% | 5.8 | 5.8 | 0.2 |
| all | 482,795 | 53% | 301.8 | 99.9% | 2.5 | 14.3 | 10.0 |

These are the 24 on which the estimates are scored. The last nine were first run after the rule had been fixed. Each cell has plain truncation, and then compensated.

| Family | Values | Given a bar | Median bar ÷ error | Covered by estimates | Median estimate ÷ worst error | ... ÷ own error | Worst miss, in estimates |
|---|---|---|---|---|---|---|---|
| confined ising | 6,608 | 52%, 51% | 194.5, 385.4 | 99.8%, 99.9% | 3.3, 3.5 | 10.4, 16.1 | 1.4, 1.4 |
| time crystal | 5,038 | 94%, 88% | 810.2, 1471.0 | 99.9%, 99.6% | 4.0, 3.5 | 15.8, 18.0 | 1.5, 3.1 |
| spin glass anneal | 1,884 | 100%, 100% | 601.4, 691.5 | 99.5%, 99.3% | 3.5, 3.2 | 21.4, 24.7 | 1.6, 5.0 |
| two species | 2,841 | 58%, 57% | 168.1, 258.5 | 99.3%, 99.0% | 3.2, 3.4 | 10.7, 14.3 | 3.2, 3.1 |
| twisted heisenberg | 8,142 | 38%, 38% | 262.4, 523.2 | 99.9%, 100.0% | 3.9, 4.3 | 13.8, 18.7 | 1.5, 1.3 |
| fine driven xxz | 3,798 | 72%, 71% | 312.0, 301.8 | 99.1%, 98.9% | 3.1, 3.2 | 19.3, 20.7 | 5.2, 4.8 |
| random ising gates | 109 | 100%, 100% | 203.7, 201.7 | 95.4%, 95.3% | 3.6, 3.0 | 8.5, 8.9 | 1.7, 2.2 |
| kicked ring | 7,399 | 77%, 72% | 640.1, 2401.0 | 99.9%, 99.8% | 5.9, 5.8 | 10.1, 18.4 | 1.9, 2.1 |
| critical ramp | 11,958 | 85%, 77% | 295.9, 470.1 | 98.7%, 98.6% | 5.3, 4.5 | 10.2, 10.3 | 2.2, 2.6 |
| bloch oscillations | 7,326 | 100%, 100% | 248.9, 204.7 | 99.7%, 99.4% | 7.3, 6.9 | 13.9, 14.8 | 2.4, 2.0 |
| colliding clouds | 10,640 | 76%, 74% | 869.6, 1224.0 | 99.7%, 99.5% | 1.9, 1.1 | 20.6, 18.3 | 2.3, 3.5 |
| swapped dimers | 19,329 | 87%, 78% | 1422.0, 1326.0 | 99.7%, 99.8% | 11.1, 9.5 | 58.1, 40.0 | 1.9, 2.0 |
| confined ising cutoff | 9,215 | 75%, 75% | 257.0, 329.8 | 99.8%, 99.8% | 5.5, 5.7 | 15.9, 21.0 | 1.8, 1.8 |
| kicked ring cutoff | 9,248 | 25%, 25% | 286.8, 286.8 | 100.0%, 100.0% | 16.9, 18.1 | 27.9, 32.9 | 0.3, 0.3 |
| colliding clouds cutoff | 14,795 | 83%, 82% | 467.8, 491.6 | 100.0%, 100.0% | 4.1, 3.9 | 27.9, 28.1 | 1.4, 1.4 |
| kicked xy chain | 5,416 | 100%, 100% | 476.2, 736.5 | 99.9%, 99.7% | 4.1, 3.6 | 13.1, 15.2 | 2.1, 1.7 |
| easy axis quench | 5,153 | 68%, 64% | 191.3, 367.0 | 99.8%, 99.7% | 3.3, 2.9 | 10.6, 13.1 | 2.7, 2.5 |
| frustrated ising | 5,713 | 70%, 69% | 1593.0, 2462.0 | 100.0%, 100.0% | 6.6, 5.1 | 20.4, 20.7 | 0.8, 1.1 |
| melting stripes | 5,445 | 35%, 34% | 775.3, 1402.0 | 99.5%, 99.4% | 5.4, 5.8 | 16.8, 23.0 | 6.9, 4.6 |
| alternating compass | 5,989 | 71%, 71% | 368.6, 503.5 | 99.8%, 99.9% | 3.4, 3.2 | 14.7, 17.2 | 2.3, 1.8 |
| random exchange | 4,808 | 64%, 57% | 213.5, 392.4 | 99.5%, 99.5% | 3.1, 3.2 | 12.7, 16.0 | 5.4, 3.9 |
| charge pump | 5,698 | 100%, 100% | 221.6, 294.7 | 99.0%, 98.8% | 6.6, 6.5 | 17.2, 15.1 | 1.9, 3.4 |
| random transverse fields | 5,935 | 77%, 76% | 325.0, 393.8 | 99.8%, 99.8% | 1.4, 1.3 | 20.3, 21.8 | 1.9, 1.6 |
| easy axis quench cutoff | 5,856 | 73%, 69% | 194.6, 317.7 | 100.0%, 99.9% | 4.8, 4.7 | 15.1, 19.7 | 1.1, 1.7 |
| all | 168,343 | 74%, 71% | 420.0, 588.4 | 99.7%, 99.6% | 4.8, 4.7 | 17.0, 19.7 | 6.9, 5.0 |

### The search

Each family has 334 circuits, from seed 0 on. No circuit was off by ten bars, no tolerance was met falsely, and no pessimistic fidelity was falsely near 1.

| Family | Values given a bar | Covered | Median bar ÷ error | Worst miss, in bars | Tolerances met | Covered by estimates | Worst miss, in estimates | Circuits off by ten estimates |
|---|---|---|---|---|---|---|---|---|
| cats | 45% | 100.0% | 21.4 | 1.0 | 8 | 99.6% | 4.4 | 0 |
| nested pairs | 49% | 100.0% | 212.6 | 1.0 | 191 | 92.9% | 68,955.2 | 62 |
| hidden pairs | 100% | 100.0% | 642.4 | 0.8 | 32 | 98.7% | 315.6 | 22 |
| near iswap | 99% | 100.0% | 589.7 | 0.3 | 11 | 99.8% | 20.8 | 1 |
| drifting pairs | 52% | 99.9% | 143.9 | 2.0 | 150 | 98.5% | 58.6 | 45 |
| returning pairs | 77% | 100.0% | 224.4 | 1.1 | 48 | 98.3% | 123.9 | 12 |
| carried pairs | 88% | 100.0% | 17.4 | 1.0 | 0 | 37.0% | 37.0 | 300 |
| weak links | 82% | 100.0% | 312.4 | 0.9 | 44 | 97.4% | 21.8 | 16 |
| small steps | 95% | 100.0% | 86.9 | 1.1 | 27 | 99.5% | 2.5 | 0 |
| raised cutoffs | 80% | 100.0% | 128.9 | 0.7 | 11 | 99.8% | 1.7 | 0 |
| close caps | 62% | 100.0% | 319.8 | 0.5 | 43 | 98.5% | 86.4 | 1 |
| continued states | 41% | 100.0% | 307.8 | 1.0 | 2 | 99.7% | 2.1 | 0 |
| sparse circuits | 9% | 100.0% | 626.3 | 1.0 | 95 | 99.7% | 32.0 | 1 |
| quenches | 80% | 100.0% | 146.8 | 0.8 | 68 | 99.5% | 12.7 | 1 |
| repeated turns | 74% | 100.0% | 12.4 | 1.0 | 334 | 38.0% | 422.2 | 280 |

An earlier search had 358 circuits of each, from seed 600,000 on. Its worst misses were 1.8 bars, and 185,000 estimates in nested pairs. Seven of its circuits with close caps were off by ten estimates.

## The fidelities

From `python -m benchmarks.accuracy fidelity`, on 14 qubits. Each circuit runs at caps of 8 to 64, and uncapped at cutoffs of 1e-6 and 1e-9. The ratios are of infidelities. Runs whose true infidelity is below 1e-9 are left out.

| Circuit | Runs | True infidelity | Estimate ÷ true | Pessimistic ÷ true |
|---|---|---|---|---|
| XXZ quench, step 0.2 | 6 | 1.16e-08 to 0.841 | 0.785 to 0.94 | 1.19 to 8.47 |
| Tilted Ising, step 0.2 | 6 | 8.63e-08 to 0.0509 | 0.483 to 0.688 | 1.98 to 19.3 |
| XXZ quench, step 0.04 | 6 | 3.2e-07 to 0.966 | 0.121 to 0.341 | 1.04 to 18.7 |
| Tilted Ising, step 0.04 | 6 | 1.99e-06 to 0.0726 | 0.0988 to 0.17 | 2.03 to 24 |
| XXZ quench, step 0.008 | 6 | 9.88e-06 to 0.964 | 0.0278 to 0.084 | 1.04 to 19 |
| Tilted Ising, step 0.008 | 6 | 8.4e-07 to 0.0668 | 0.0178 to 0.0306 | 1.7 to 19.9 |
| Domain wall, step 0.02 | 6 | 1e-06 to 0.152 | 0.0523 to 0.0742 | 3.14 to 26.6 |
| Disordered XXZ, step 0.02 | 6 | 1.81e-07 to 0.0609 | 0.0211 to 0.0276 | 3.05 to 20.3 |
| Kicked, random fields | 2 | 3.46e-08 to 1.7e-05 | 1.11 to 1.15 | 30.4 to 37.1 |
| Haar, 10 layers | 6 | 3.31e-09 to 0.492 | 0.995 to 1.11 | 1.1 to 5.04 |
| Weak random gates, 400 layers | 5 | 3.36e-07 to 0.0033 | 0.983 to 1.2 | 135 to 459 |
| Echo, step 0.04 | 6 | 1.31e-08 to 0.053 | 1.09 to 17.8 | 18.9 to 2.28e+03 |

From `python -m benchmarks.accuracy observables`, on 18 qubits. *Step* is the largest change of any ⟨Z⟩ from half the cap, and *error* its largest distance from the exact value.

| Circuit | Cap | Truncation error | 1 − estimate | 1 − true fidelity | 1 − pessimistic | Step in ⟨Z⟩ | Error in ⟨Z⟩ |
|---|---|---|---|---|---|---|---|
| ising, 40 layers | 16 | 3.3e-02 | 3.3e-02 | 3.4e-02 | 5.8e-01 | 2.7e-02 | 2.2e-02 |
| ising, 40 layers | 32 | 9.1e-03 | 9.1e-03 | 9.7e-03 | 1.8e-01 | 1.6e-02 | 5.4e-03 |
| ising, 40 layers | 64 | 1.8e-03 | 1.7e-03 | 2.0e-03 | 2.9e-02 | 4.2e-03 | 1.2e-03 |
| heisenberg, 30 layers | 16 | 5.7e-01 | 4.4e-01 | 7.2e-01 | 1.0e+00 | 2.3e-01 | 1.1e-01 |
| heisenberg, 30 layers | 32 | 1.3e-01 | 1.3e-01 | 2.5e-01 | 7.6e-01 | 1.0e-01 | 6.0e-03 |
| heisenberg, 30 layers | 64 | 1.2e-02 | 1.2e-02 | 2.4e-02 | 7.9e-02 | 6.7e-03 | 2.3e-03 |
| lab, 10 layers | 16 | 1.7e+00 | 8.2e-01 | 7.2e-01 | 1.0e+00 | 1.1e-01 | 4.1e-02 |
| lab, 10 layers | 32 | 6.4e-01 | 4.8e-01 | 3.9e-01 | 9.1e-01 | 3.0e-02 | 2.1e-02 |
| lab, 10 layers | 64 | 1.4e-01 | 1.4e-01 | 1.1e-01 | 3.1e-01 | 1.6e-02 | 5.6e-03 |

## Not measured again

- The tables of `benchmarks.truncation` and `benchmarks.calibration.tolerance`, and the trials of mixed precision, warm gates and stretches that the manual quotes.
- What the bars cost. Before the terms for the worst case, whole jobs on 4 cores took 20% longer for random gates at cap 256, and 33% longer for number-conserving ones on 1,500 qubits at cap 64.
  At caps of 256 and 512 they added 8 to 24% to the CPU time. A quarter of the cap is cheaper. With the rule of that time, its bars covered 99.2% in all and 94.5% in the worst family.
