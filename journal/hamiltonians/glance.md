# A second start ends in a glance

**The problem.** Since [`converged` needs a second start](second-start.md), a search took up to twice as long, and ten times on long chains with a gap and a count.

## Where the time went

| Case, on one core | First start | Second start |
|---|---|---|
| `heisenberg` | 885 layers: 1.1 s of gates, 0.26 s of readings | 969 layers. It ends 2.5e-5 from the first |
| `gapped` | 703 layers | 711 layers. It ends within 1e-14, where 1e-5 would do |
| 100 dimerised spins | 703 layers | 1,795 layers. It ends within 2e-12 |
| 120 spins in a staggered field | 743 layers, with 40% of the time in readings | 2,113 layers leave a pair of defects, and 5,737 more take it out. Those went to a cluster, and took 18 s for 11.5 s of gates |

A step of second order takes 2.7 layers for a unit of angle, and one of fourth order 7.5. The second start was watched and polished like the first, though its state is thrown away if it agrees.

## Options

What a second start proves lies in its stirring, its mixing, its time, its cap and the limit on the infidelity. None of these was changed.

| Option | Verdict |
|---|---|
| End as soon as the states agree | On paper only. A lower valley of small weight needs the whole time to show |
| Mix for longer, or again, so that no defect is left | On paper only. It leads back to the first start's even density, which is what stirring is there to leave |
| A smaller cap or a larger cutoff | On paper only. Either drops the light valleys that are sought |
| Steps of second order throughout, and then an angle of 11 in fourth order: a *glance* | Alone it lost on `critical`: rough steps shift its field, the glance ended 9e-4 away, and the search took 7.0 s for 4.5 |
| **A glance, if the first start's energy stood still early in its watch** | Chosen. If the states then differ, the watch follows as before, so every other verdict rests on what it did |
| **More rough steps while the start is far above the first** | Chosen. The staggered chain took 20 s for 30 |
| **One short glance more, if a long chain is near and decaying** | Chosen. Without it, 200 dimerised spins spent 24 of 66 s in a watch |
| **Cool further in the caller's process** | Chosen. A job from a state left for a cluster after about 1.2 s. That chain took 18 s for 20 |
| **Add a walk's branches by one mask** | Chosen. Its readings took 0.58 s for 0.98, and it took 16 s. The bits are the same |

A glance's variance has what rough steps have left. So it does not widen the limit beyond what the first start's variance does.

## Result

Seconds on one core of a busy host, old and new in turn. The energies are the same to all digits.

| Case | 71eedc1b | Now |
|---|---|---|
| `heisenberg` | 3.05, 2.45, 2.26 | 2.60, 1.77, 1.85 |
| `gapped` | 1.63, 1.17, 1.21 | 1.45, 1.03, 1.02 |
| `critical` | 3.71, 3.49, 3.67 | 4.39, 3.70, 3.58 |
| `frustrated` | 23.8 | 23.0 |
| 100 dimerised spins | 6.27, 5.61, 5.84 | 4.12, 4.35, 5.15 |
| 120 in a staggered field | 24.0 | 15.0 |
| 200 dimerised spins | 85.8 | 34.9 |

By `python -m tests.hamiltonians.verdicts`, on 130 small models and 24 chains from seed 2,000, no verdict is false, and each kind converges exactly as often as before.

**What stands in the way.** `critical` and `frustrated` get no glance, and so gain nothing. The long chains still take 8 to 10 times their first start: stirring at a cap leaves defects, which imaginary time moves only as the root of the time.
