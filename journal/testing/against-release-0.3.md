# Did anything get slower than in release 0.3?

Groups, local readings and the threshold all touch the path of an ordinary job, which should lose at most 3%.
We ran three cases of `benchmarks/cases.py` with seed 4711 through `bondchain run`, on 32 virtual cores of an AMD EPYC. 1ff255f4 and e323e4e1 took turns, the older first.

| Seconds | | 1ff255f4 | e323e4e1 |
|---|---|---|---|
| `small/disordered` | The job | 28.87, 25.93, 23.77 | 25.01, 23.58, 22.74 |
| | Its gates | 22.92, 20.23, 18.53 | 19.58, 18.44, 17.84 |
| | Their CPU time | 592, 550, 507 | 549, 521, 500 |
| `shapes/hotspot` | The job | 18.87, 15.05, 12.27 | 11.64, 11.78, 10.72 |
| | Its gates | 14.76, 11.45, 9.55 | 9.63, 9.72, 8.81 |
| | Its reading | 1.94, 1.67, 0.93 | 0.25, 0.25, 0.25 |
| `hot/jump` | The job | 24.47, 21.78, 19.92 | 23.50, 21.54, 20.04 |
| | Its gates | 22.47, 20.12, 18.41 | 19.49, 19.52, 18.13 |
| `hot/jump`, 4 nodes of 8 threads | The job | cut off twice, 23.40 | 24.00, 22.17, 21.12 |
| | Its gates | cut off twice, 21.89 | 22.47, 20.94, 19.99 |

Each release repeated its own digest in every run, and `jump`'s on both layouts. `disordered` has the same digest in both releases, and the other two do not. Their ⟨Z⟩ differ between the releases by 2e-6, 5e-10 and 1e-10, in the table's order.

**The host drifted by more than the 3% that we looked for.** The same gates' CPU time fell by 14% from the first round to the last, and the newer release always ran second. Only `hotspot`'s gain is larger than that drift, and much of it is the local reading.
We allowed a round 85 s, which was too little: it cut off the last row twice, and `shapes/hotspot` on 32 nodes every time. So that variant is **not timed**.
