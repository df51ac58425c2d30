# Read all stretches of the chain at once, and check every boundary

*The guessing is gone: [local values are read from their own sites](local-reading.md), and a traversal is exact.*

*Before that, the allowance became 1e-11 everywhere, and no site was crossed in single precision: [a cat state showed why](../bugs/results/mismatches-add-up-in-a-cat-state.md).*

## The problem

The first [readout](readout.md) carried each environment along the whole chain, one site after another. On 96
machines of 8 cores, with 1,500 qubits at bond 1,024, that took 190 s of a run of 295 s, and 752 of the 768 cores
had nothing to do. On one host of 32 cores it was about 30% of a short, wide run. Faster gates make both worse.
The traversal also expanded every site to a dense array, which for a U(1) state is 4.5 times its size and 20 times its work.

## The design

`readout/stretches.py` has the picture. Stretches of 16 sites are crossed all at once from the canonical guess. At each boundary,
what one stretch ended with is compared with what the next assumed. If the two differ by more than the allowance, the
next stretch is crossed again, from the better start. So nobody chooses a warm-up: a canonical state pays one pass, and
each further pass buys 16 more sites in which to forget.

- **The mismatch** is the Frobenius norm of the difference, relative to that of the environments. A right environment is
  first weighted with the bond's Schmidt values on both sides, or states that hold nothing would decide.
- **The allowance** is 3% of the weight discarded on a bond near the boundary, at least 1e-11 and at most 3e-3. It is local,
  so a hot spot does not loosen the reading of a quiet region.
- **A boundary cannot accept on its own evidence.** In a cat state with one flawed site, every later stretch agrees with its
  neighbour's first pass, and all are wrong. So a stretch is settled only after the one before it. That word is serial,
  but it hops from boundary to boundary with no arrays and no arithmetic: 94 small messages for 1,500 qubits.
- **The worst case is bounded.** After 16 passes, or when the mismatch stops shrinking, a boundary waits for the settled pass,
  which then does the crossing itself. `--exact-readout` is that path alone. No circuit below came near the limit.

## How wrong it is

256 qubits, every ⟨X⟩, ⟨Y⟩, ⟨Z⟩ and neighbouring ⟨ZZ⟩, one seed, with guessing forced on at all bonds. *Truncation* is the
largest change from doubling the cap, and *error* the largest difference from the exact traversal. *Passes* is the mean number
of crossings of a site, and *path* the longest chain of dependent crossings; the exact traversal has 1 and 256.
`benchmarks/readout.py --boundaries WORKLOAD` makes such a row for any named workload.

| Circuit | Cap | Truncation | Error | Worst mismatch | Passes | Path |
|---|---|---|---|---|---|---|
| `lab`, 5 layers | 48 | 0 | 1e-15 | 3e-15 | 1.0 | 16 |
| `lab`, 8 layers | 48 | 1e-2 | 3e-5 | 2e-4 | 1.9 | 32 |
| `lab`, 40 layers | 48 | 6e-2 | 1e-4 | 2e-3 | 1.9 | 32 |
| `hotspot`, 60 layers | 48 | 1e-2 | 1e-6 | 6e-6 | 1.1 | 32 |
| `ising`, 40 layers | 48 | 2e-4 | 1e-8 | 2e-8 | 1.9 | 32 |
| `fsim`, 30 layers | 48 | 7e-2 | 3e-4 | 2e-3 | 2.0 | 48 |
| `hopping`, 24 layers | 48 | 2e-1 | 1e-4 | 2e-4 | 2.8 | 48 |
| Heisenberg, converged | 64 | 6e-8 | 7e-14 | 2e-13 | 1.9 | 32 |
| Heisenberg, far too small a cap | 48 | 1e-1 | 4e-4 | 2e-3 | 3.6 | 64 |
| The same, smaller still | 16 | 2e-1 | 3e-4 | 2e-3 | 2.8 | 48 |
| Heisenberg, 240 fine steps | 32 | 1e-1 | 4e-5 | 4e-4 | 2.8 | 48 |
| A kicked cat state | 16 | 9e-3 | 1e-7 | 5e-7 | 2.8 | 48 |
| Random gates up to 6 apart, routed | 48 | 9e-2 | 2e-5 | 1e-4 | 2.1 | 64 |

The error was always below the reported mismatch, and at most 0.5% of truncation's. That is evidence, and no bound: in a
state that never forgets, the mismatches of many boundaries can add up, as they do in a long string or an amplitude.
[A cat state showed that](../bugs/results/mismatches-add-up-in-a-cat-state.md), so a result now reports their sum.

## What else was tried

Passes and path, on the same states:

| | `lab`, 40 layers | `hopping` | Heisenberg at 48 | Worst error, over truncation's |
|---|---|---|---|---|
| Allow 1%, at most 1e-3 | 2.3, 48 | 3.5, 64 | 4.3, 80 | 0.2% |
| **Allow 3%, at most 3e-3** | 1.9, 32 | 2.8, 48 | 3.6, 64 | 0.4% |
| Allow 10%, at most 1e-2 | 1.9, 32 | 2.8, 48 | 2.8, 48 | 1% |
| 3%, stretches of 8 | 2.9, 24 | 4.5, 48 | 5.3, 48 | 1% |
| 3%, stretches of 32 | 1.9, 64 | 1.9, 64 | 2.6, 96 | 0.1% |

The first guess was 1%. It put `lab` just over the edge of a third pass at a few boundaries, and one late boundary holds up the
whole answer. Stretches of 32 do the least work, but where a machine has 16 sites, half of the machines would wait in
each direction. Stretches of 8 pay for the same warm-up twice as often.

**Half of the second product.** An environment is Hermitian, so its lower triangle can be mirrored. Built from column
panels in Python, at bond 1,024 in single precision on a busy host, the second product took 65 ms against 125 on one
thread, but 48 against 41 on four, where the mirroring is serial. The large case runs on four threads, so it stayed out.
Inside the kernel it should be worth up to a fifth of a crossing.

**Single precision.** A site that is stored in it is crossed in it if its allowance is at least 3e-5, thirty times the
rounding. A crossing at bond 1,024 then took 215 ms against 390 on one thread, which pays for the second pass. It is off
when Schmidt values are wanted, as it would bury the small ones.

**Argued, and not built.** A verdict on each round, gathered at one place, would make every pass wait for the slowest
machine. A second pass that stops once it has met the first would need a comparison, and a kept environment, at
every site; `lab` needs most of its 16 sites anyway.

## Where it does not guess

Guessing adds arithmetic, which a single core pays in full. So a boundary guesses only from bond 48 on, below which the whole
traversal takes a fraction of a second, and only on chains of 80 sites or more. The points of a series guess only from bond 256
on: the traversals of smaller states already follow one another behind the gates, but only two readings of a large state may
be under way at once, so there the traversal would set the pace.

**Nor under a long-range correlation.** We had judged the error by local observables alone. But a connected correlation is a
small difference: ⟨ZᵢZⱼ⟩ is carried over the boundaries exactly, while ⟨Zⱼ⟩ starts afresh at each, so the two belong to slightly
different states. For free hopping on 200 qubits (18 layers, cap 64), the connected ⟨ZZ⟩ stayed at 5e-8 out to 150 sites, where it
is 0, and the conserved total Z had a variance of -9e-6. Now no boundary guesses under a string that has a gap of more than 8 sites,
and the reading is in double precision. Those figures became 4e-16 and 4e-14, as with `--exact-readout`.

Two other cures were argued and not built. A walk could carry a bare environment of its own and report the connected part, but
that doubles a lone string's work and does not cover a string that ends in several letters. Or each boundary could take the
disconnected part out of an open string and put the new guess in. That removes the floor, but leaves sums over a table wrong by the
mismatch times the number of boundaries. The price of our choice: a long correlation was already one serial walk, and now waits for a
traversal as long. Asking for ⟨ZᵢZᵢ₊₂₀⟩ at every i makes the whole traversal serial, with less work but a longer wait on many machines.

## What it gains, and what it costs

On 32 quiet cores in the default shape, three times in turn with release 0.1: for `lab` with 1,500 qubits and 11 layers at
bond 256, the time from the last gate to the answer fell from 19.5 to 23.3 s to **1.9 to 2.2 s**, and the whole job from
35 to 38 s to 16 to 19 s. `hopping` with 30 layers at that size took 2.5 s of 22 s, in one run.

Whole jobs on 4 cores of a busy host, in turn with release 0.1. They are single runs, and differ by tens of percent.

| | 0.1 | Now |
|---|---|---|
| `lab`, 200 qubits at bond 256 on 4 nodes: from the last gate to the answer | 1.6 s | 0.2 s |
| The same with 12 layers and a point after each: the whole job | 14.4 s | 14.3 s, though the gates take 40% less CPU time |
| `lab`, 600 qubits at bond 32: the CPU time that 30 points add | 6.2 and 7.4 s | 7.8 and 9.3 s |
| The steps of one point for each site, in one process, at bond 4; at bond 32 | 98 µs; 133 µs | 120 µs; 159 µs |

So a series without a symmetry cost about a fifth more than it had. At small bonds that was Python: a site with one sector
took four products where it had taken two, and each step declared its memory. [small-runs.md](../cores/small-runs.md) says how much of that
was won back. From bond 256 on it is the second pass, which single precision hides
only in part, and `--precision double` not at all.

*Projected, and not measured:* at bond 1,024, `lab`'s path of 32 crossings, at the 75 ms that one took on four threads in
single precision, is 2.4 s. Boundaries, walks and up to two environments of 8 MB on a link should add about a second.

## Blocks

*Superseded: the kernel now goes through the blocks. See [native-readings.md](native-readings.md).*

Sites, halves and environments are dictionaries of blocks, and one set of loops serves all cases: an X inside a string, or
a broken symmetry, merely puts blocks off the diagonal. Schmidt values are found sector by sector. A shot lives in one
sector, so in sampling each block meets only its own shots. A bond whose sectors hold fewer than 8 states on average is
read as one sector, because each block costs some microseconds of Python.

## A reading stays where it is

With no gates left, the balancer saw no work, and moved the whole state to one node. The scheduler saw a run that could use
one thread, and in a busy queue took that node away dozens of times. Now the reading counts as work in both. Cuts are not
moved if the reading would then outlast the remaining gates, and not at all once it has begun, unless a node goes. The run
keeps its nodes until it ends. The price: a large run that arrives meanwhile gets one shared node until then.
With balancing off, the cuts still follow any change of the nodes, as that option promises.
