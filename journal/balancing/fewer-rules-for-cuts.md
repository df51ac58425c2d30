# Three rules of the balancer go, and the others stay

This continues [short-runs.md](short-runs.md). The balancer had gathered a rule for each thing that we had seen go wrong. We switched them off one at a time in
`benchmarks/balance_model.py`, to see which still earn their lines. **All these seconds are modelled,** as means of three seeds, on machines of 8 cores.
Seeds differ by 5 to 30%, but each variant had the same ones. Commit 7de0aad has all the rules.

## On ordinary links
2 Gbit/s and a round trip of 1 ms. In brackets is how often the average site changed its owner.

| Without | `jump` on 24 | `hotspot` on 24 | `hopping` on 24 | `lab`, cap 1,024, on 96 | `windows` on 32 single cores |
|---|---|---|---|---|---|
| Nothing | 21.8 (1.1) | 4.25 (2.1) | 10.5 | 77.7 (1.1) | 5.50 (5.0) |
| Extra cores for bonds that lag | 21.6 | 3.98 | 10.9 | 76.9 | 5.49 |
| The nearest cuts, in a new order of nodes | 21.3 (1.1) | 4.26 (1.8) | 10.5 | 77.7 (1.1) | 5.62 (5.2) |
| The nearest cuts altogether | 22.6 (1.0) | 3.98 (2.2) | 10.0 | 74.5 (**2.5**) | 5.68 (5.5) |
| A new order of nodes | 21.6 (1.6) | 4.03 (2.5) | 10.5 | 78.9 (1.3) | 5.67 (**8.3**) |
| Avoiding bonds that make slow cuts | 22.2 | 4.14 | 10.5 | 78.2 | 5.68 |
| Trying fewer nodes | 21.8 | 4.30 | 10.5 | 77.2 | 5.50 |
| Hiding a move's time on the link behind gates | 22.6 | 4.23 | **11.6** | **82.4** | 5.56 |

By that table alone, all but the last could go, and we nearly removed five. The unit tests passed without them.

## On slow links
0.2 Gbit/s and a round trip of 10 ms, with three other seeds.

| Without | `disordered` on 24 | `jump` on 24 | `hotspot` on 24 | `windows` on 96 | `lab`, cap 1,024, on 96 |
|---|---|---|---|---|---|
| Nothing | 6.1 | 83.1 | 12.7 | 2.78 | 97.9 |
| **The first two rules above** | 6.1 | 83.1 | 12.1 | 2.62 | 95.3 |
| Those, and the nearest cuts | 6.0 | **88.7** | 12.2 | 2.45 | 98.1 |
| Those two, and avoiding slow cuts | **6.8** | 83.0 | 12.4 | 2.41 | 94.2 |
| ... and trying fewer nodes too | **10.3** | 83.3 | 12.0 | 2.29 | 92.6 |

## What we chose
- **Extra cores for bonds that lag are gone.** The forecast already moves each bond by the same share of its way to the horizon, which gives more to one that is behind.
  The second feedback once gained 2%, but had to be [slowed](measured-links.md#what-real-runs-corrected) because it swung the cuts.
- **The nearest cuts in a new order of nodes are gone.** They changed neither the time nor the number of sites that move.
- The rules for slow cuts stay, since `disordered` takes 70% longer without both. The two kinds of cheap move stay too. Each alone gains little time in the model, but one
  or the other saves up to half of the travel, and real moves have [cost more](measured-links.md#what-real-runs-corrected) than modelled ones. Without both, `hotspot` took 6.0 s against 5.2 at 1 Gbit/s.

The model cannot judge the rules for a node's first, erratic gates or for the last reading, so we left them. None of this was run on separate machines.

## Five more rules
Commit 0103c32 has them all. Each was switched off alone. These too are modelled seconds, with equal seeds in a column: three, or four where it has a star.
Links have 2 Gbit/s and 1 ms between machines, and 8 Gbit/s and 0.1 ms between single cores.

| Without | `jump` on 24 | `hotspot` on 24 | `staircase` on 24 | `front` on 32 single cores | The same* | `hotspot` on 96* |
|---|---|---|---|---|---|---|
| Nothing | 24.9 | 5.63 | 4.50 | 4.47 | 4.52 | 4.61 |
| Expecting bonds that have had no gate to become like the others | 24.9 | 5.63 | 4.51 | 4.47 | | |
| Sharing out the slack that greedy cuts leave | 23.0 | 6.06 | 4.65 | 4.82 | 4.60 | 4.62 |
| Ignoring lag that a report's age explains | 23.7 | 5.72 | 4.69 | 4.11 | 4.38 | 4.60 |
| Guessing the layers of sites that are in no report | 24.9 | 5.59 | 4.57 | 4.67 | 4.54 | 4.60 |
| Guessing how full the blocks of small sites will be | 24.9 | 5.63 | 4.50 | 4.44 | | |

- **The first is gone.** It was meant for staircases, and changed none by over 0.5%, also on 96 machines, on slow links and on single cores.
- **The model misled us about the age of reports.** It showed no gain in any of 17 cases. But on two real nodes with an even load (`lab`, 120 qubits, 4,000 layers,
  cap 32, four seeds), runs made 5 or 6 layouts without the rule and always 1 with it. They took as long, but between machines a move costs far more. It stays.
- Sharing out the slack was ahead in most cases, by up to 8%, and stays. So do the two guesses. The model's reports seldom miss a site, and
  [real ones do](measured-links.md#what-real-runs-corrected). On slow links, `fsim` took as long without the guess about blocks, but on 20 machines for 13.
