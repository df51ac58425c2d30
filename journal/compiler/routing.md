# Route distant gates with a tethered traveller, and put gates in their earliest layer

This is the first router. [ordering.md](ordering.md) tells what was built on it: the compiler now does reorder qubits.

## The problem

A gate on distant qubits needs swaps, and each swap is a full factorisation that also truncates. The first
compiler sent one qubit there and back for each gate: 68,558 gates for a Fourier transform on 60 qubits. Routers
for hardware leave qubits where they arrive, to save swaps. We expected that to win here too.

## What was tried

Commit 03862a3 has three routers: there and back; the same with swaps that undo each other cancelled; and
staying, with the mover chosen by looking at both qubits' next partners. Gates and depth are after fusion, on
60 qubits and 10 Trotter steps. The error is 1 − fidelity against a state vector, on 16 qubits, 6 steps and bond 16.

| Couplings | There and back | Cancelled | Staying | Chosen | Depth: cancelled, staying | Error: cancelled, staying |
|---|---|---|---|---|---|---|
| Fourier transform | 68,558 | 3,540 | 9,764 | 3,540 | 3,483, 3,178 | 6e-14, 4e-2 |
| Ring | 1,751 | 1,751 | 2,447 | 1,751 | 1,181, 239 | 1e-3, 2e-1 |
| Next-nearest neighbours | 2,330 | 2,330 | 1,883 | 2,330 | 140, 137 | 3e-4, 3e-4 |
| Grid | 6,440 | 6,440 | 6,218 | 6,440 | 1,460, 662 | 5e-2, 5e-2 |
| Star from the middle | 17,130 | 1,160 | 30,460 | 1,160 | 1,160, 1,247 | 9e-15, 5e-14 |
| All pairs | 684,990 | 34,810 | 54,558 | 34,810 | 34,297, 6,587 | 3e-4, 7e-4 |
| Ladder, numbered leg by leg | 18,280 | 18,280 | 3,550 | 3,930 | 17,486, 268 | 2e-1, 9e-2 |
| Random pairs | 23,766 | 22,426 | 10,435 | 22,805 | 16,299, 3,835 | 3e-1, 3e-1 |

The guess was wrong. For a chain the order of the qubits *is* the accuracy, and staying lets it drift: a ring's
error grew a hundredfold, and the Fourier transform went from exact to 4%. Staying wins only where the author's
order was bad to begin with.

## The choice

One mechanism with a switch (`circuit/routing.py`). A traveller goes on from partner to partner, and is *tethered*:
it goes home once it is in another gate's way. That gave the cancelling router's counts, but for 2% on random
pairs, with no bookkeeping of swaps. The same loop runs again without the tether, and is taken only if it halves
the swaps, which in the table is the ladder alone. Its simpler choice of mover loses the gain on random pairs.

The cost is depth. A tethered trip is a serial chain of swaps, so a ring has little to run in parallel. Folding
a ring into the order 0, n−1, 1, n−2, … before submitting it avoids that; the compiler does not reorder qubits.

## Earliest or latest layer

Nodes run their lowest layer first, and latest-possible layers would make that critical-path scheduling. We
simulated both orders with gates of equal cost, on 256 qubits and 16 nodes:

| Circuit | Gates whose layer differs | Time, earliest | Time, latest |
|---|---|---|---|
| `lab`, 400 layers | none | 3,200 | 3,200 |
| `staircase`, 200 sweeps | none | 4,272 | 4,272 |
| `staircase`, 10 sweeps | none | 1,232 | 1,232 |
| `idle` | 30% | 2,665 | 2,808 |

A staircase has no slack at all, so the question that we started from was empty. Where there is slack, earliest
was no worse, and it never leaves ready work behind the bound on running ahead. We keep it.
