# A published Hubbard quench

**The question.** What can a researcher do in half an hour? The quench of arXiv:2605.04025 took over 160 hours by TDVP at bond 4,096, and had not converged beyond t = 5.2.
`benchmarks/cluster/hubbard.py` runs it with `--tolerance 0.01 --trust estimate`, and says up to which time every value meets that.

## What is the paper's

We could read only the paper's abstract, and not its body, its circuit or its data. The rest is from its first author's submission to the Quantum Advantage Tracker (issue 231), and from others' summaries.

| | Source |
|---|---|
| 60 sites, 120 qubits, 30 steps to t = 6; about 1% RMSE from TDVP up to t = 5.2 | The abstract and its summaries |
| Open ends, uniform couplings, a Fock state at the start; occupations and their products are read | The submission |
| U = −2 at a hopping of 1; qubits ordered ↓↑ ↑↓ ↓↑, with fermionic swaps | A third party's account of repeating it |
| Every second step is mirrored | Summaries |
| The Néel state | **Assumed.** The abstract names it for the chain of 31 sites |
| The order within a step, no chemical potential, and which spin is on site 0 | **Assumed.** A uniform potential changes no value, and the other spin mirrors the chain |

The order is confirmed by a count. With 2 native gates for a hop, 3 for a site's turn and swap, and neighbouring layers of hops joined, our steps have 9,058 gates at depth 152, where 9,057 and 152 are reported.
For 31 sites and 90 steps they have 13,830 at depth 452, against 13,829 and 452.

**The comparison is not like for like.** We simulate the circuit, with its steps of 0.2. TDVP follows continuous time. And our 0.01 is for the worst of 180 values, at every second step, and not for their root mean square.

## The checks

| Chain | Against | Worst error |
|---|---|---|
| 6 sites to t = 6, at U = −2 and at 0, with no cap that binds | an exact evolution of fermions, which knows no qubits | 7e-9 |
| 14 sites to t = 4, limit 4,096, on 18 nodes with groups and links of 10 Gbit/s | the same. It had the bits of `reference` | 2.8e-4, for an estimate of 4.4e-3 |
| 60 sites at U = 0, bond 1,024, on a cluster of two, up to t = 2.4 | free particles | 2.1e-4, for an estimate of 6.2e-3 |
| 60 sites at U = −2, limit 1,024, up to t = 2.8 | the sites near one end, for as long as exact chains of 12 and 14 sites agree there | 4.5e-5, for an estimate of 2e-3 |

The last check ends at t = 4.4, and an end is less entangled than the middle. Beyond that only the estimates speak, and a run with `--repulsion 0` tests those at the same size.

A limit of 1,024 held up to t = 2.8. The bond doubles about every 0.47, so we expect 32,768 to reach t = 4.8 or 5.2. [What the limit does to a climb](../readout/climb.md#when-the-limit-binds) had to be mended first.
