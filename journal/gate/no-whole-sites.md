# A gate's sums come from its components' reports

**The problem.** Three parts of a gate read whole sites: the residual, compensation and the reweighting. So a gate had to fit one machine, and the owner of a lent gate did them alone.
Under a low threshold that was a third of the gate. [Groups](../network/groups.md) need an owner that holds only headers: tables, Schmidt values and totals.

## The design

Each is now a sum of what components report, in whole gates too. The owner's calls of the kernel read no entry of an old site. `tests/mps/spread/test_any_dealing.py` gives them only headers, and deals the parts at random.

| | A component reports | The gate | Why any dealing has the same bits |
|---|---|---|---|
| Residual | The squared norm of each row of its matrix less the product of its results | Adds up the rows | One part has each row |
| Compensation | The weight that each of its rows keeps | Finds a factor for each state, which the new left blocks are then scaled by | Each strip of 32 columns is rounded to the last place of twice the row's weight, so no addition rounds |
| Reweighting | What its blocks make of the probe | Compares the sum with the Schmidt values | Each term is cut into multiples of 2^-24 and 2^-64, so no addition rounds |

The first two are a component's *tallies*. A gate never needs both: a loss that must be measured is too small to compensate.
The residual is found while the component still has its matrix, so the pair is no longer merged a second time.

**Bits.** All pinned routes keep theirs, but for the three with compensation. A measured loss and `reweighted` change by rounding: the latter's total by 5e-9 to 6e-6 of itself in four runs at a cap with single precision, and not in its first 11 digits in four without.
A gate in single precision now probes the old sites as rounded, since its parts are sent no more. That added 0.05% in two runs at a threshold.

## What it gains

All figures are CPU time on one core of a busy host. The quenches are those of `benchmarks/growing_quenches.py`, at 1e-10 with 0.85 of their steps. The old and the new kernel took turns at each gate.

| All gates, new over old | `hubbard` | `hot_spot` | `xxz` | `ising` | `kicked` |
|---|---|---|---|---|---|
| Threshold 1e-8 | 0.99 | 1.00 | 0.99 | 0.98 | 1.00 |
| Threshold 1e-10 | 0.98 | 0.91 | 0.88 | 0.93 | 0.91 |

Single gates at caps of 2 to 256 take 0.98 to 1.01 of their time. Below is each quench's largest gate at 1e-10, cut for 8 machines, in milliseconds before and after, as medians of five.

| Gate | The owner alone | With each round's slowest step | Gain, with a free link |
|---|---|---|---|
| `hot_spot`, 786 | 30, 6 | 52, 35 | 1.5 |
| `xxz`, 1,208 | 70, 11 | 110, 66 | 1.7 |
| `ising`, 635 | 59, 6 | 134, 84 | 1.6 |
| `kicked`, 658, in slices | 389, 13 | 986, 795 | 1.2 |
| `hubbard`, 3,871, which needs no residual | 16, 21 | 79, 85 | 0.9 |

The last row is the price: each part reports 64 bytes for each state of the bond, and the owner checks and adds those. At 1e-8, where these gates need no residual, the five gave 0.95 to 1.3, which is noise.

**A wrong guess.** We expected most gates under a threshold to measure their loss. At 1e-8 a large bond discards more than 1e-6, which its weights resolve.

## What lost

These were argued, and not built.

| Idea | Why |
|---|---|
| Probe each block by itself | It drops the entries between two sectors, and those alone show a cat that lost a branch in another basis |
| Report each term of the probe, and add them in order | The owner would have to know how every part lays out its terms. Exact sums need one vector |
| Estimate the residual from 16 random vectors | A slice could do that with only its own vectors, but a loss of rank one would be off by a quarter |
| One slice writes a component that needs its residual | In a dense gate on four machines, 26 units of work in a row for the 20 of before |

## What was left

[Spread gates](spread-gates.md) have since ended both.

- **A slice that needs the residual finds all of its component's vectors,** since no row's residual can be found from some of them. Slices that exchange their vectors would spare that.
- **The owner of a lent gate still checks each answer against the old blocks** (`mps/loans/checks.py`), because a lender may answer wrongly. It checks tallies against the new blocks or the weights, and that an image
  is that of a Hermitian matrix. As before, it cannot see errors below the probe's tolerance, and a measured loss is that small. Nor can it see a wrong image that is Hermitian. Those would change the error that is reported.
