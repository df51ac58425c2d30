# Layers that are phases on the sectors of bonds

With its gauge field eliminated, the lattice Schwinger model has `rzz` between all pairs. Routed, 30 steps on 56 sites were 89,130 gates, and Z was off by 4e-2 at cap 32: each swap truncates.
But that layer is exp(-i Σ L²), where L is the charge to the left of a bond. On a state by blocks it changes no Schmidt value.

## The obstacle
Our sectors have no labels. A gate finds its components from zeros alone, so a site does not know how many ones lie to its left.

| Option | Verdict |
|---|---|
| Read the counts from the site's own pattern of blocks | Not possible. A pattern gives only differences, and the phase needs the count itself |
| Let every site carry the counts of its left sectors, and every gate renew them | Not built. A layer would be two steps deep. But the kernel's loop over small gates would have to know of charges, and a start state would need a sweep anyway |
| Use the classical bits and recipes of dynamic circuits | Not built. The program would count as dynamic, and lose its error bars and its samples from one state |
| **A sweep from one end, which hands the counts from site to site** | Built. The kernel is untouched, and a checkpoint in mid-sweep holds one more small array. A layer is as deep as the chain is long, but each step only copies a site |

The compiler proves two things. The layer equals its fans: the phases are read off the first and the last qubit, and compared with those of every pair. And each sector has a definite count: that is checked on the exact zeros of the final matrices,
after the search for symmetry, since that search may leave a weak field in. If either fails, the circuit is compiled again without fans. A sweep checks the counts once more as it runs.

A program that is compiled by itself, with no job, has no fans, since it may later be started from any state.

## What it gains
The Schwinger quench above, with a series, at cap 32. These are single runs on a busy host, and the error is against TeNPy at cap 256.

| | Decompositions | Error in Z | Seconds |
|---|---|---|---|
| Routed, as in 0.2 | 89,130 | 4e-2 | 7.5 |
| **Fans** | 1,650, and 1,650 steps of sweeps | 2.6e-6 | 4.3 |
| A loop in TeNPy, with phases on its labelled bonds | 1,650 | 1.9e-6 | 4.3 |

At so small a cap the time is overhead: 1.1 s to compile 46,000 gates, and over a millisecond for each step of a sweep, which leaves the kernel's loop and becomes a task of the node.

## Wrong guesses
- We meant a fan to leave out the nearest neighbour, whose angle is free. But a site knows only the count up to its own bond, so the neighbour is in, and a gate of two sites takes back the difference.
- The first version left such a gate on the first bond in every layer. The first step of a sweep has only that pair, and now takes its whole phase.

## Tests
The fuzzer's target `fans` writes such layers in five shapes, three orders and four kinds of gate, and spoils three in four of its cases: one angle is off by 1 to 1e-8, a pair is missing, or the count is not conserved.
It compares every amplitude with its phase, at every barrier. 8,802 cases found nothing.
