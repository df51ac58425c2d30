# When truncation leaves nothing, and which start states to refuse

## The problem

Two bonds can keep parts of the state that do not overlap ([update-rule.md](../gate/update-rule.md)). Release 0.1 looked for a pair
of weight below 1e-60. But rounding leaves about 1e-30, so the check never fired: noise was scaled up to norm 1, and a
six-qubit example reported a fidelity of 0.24. The readout did the same down to 1e-290.

## Where to draw the line

The least weight of any pair, on 40 qubits, over 100 Haar layers or 200 Clifford layers:

| Cap | 2 | 3 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| Haar | 0.96 | 0.97 | 0.99 | 1.0 | 1.0 |
| Clifford | 7e-18 | 0.91 | 2e-9 | 0.05 | 0.41 |

So it happens without a contrived start, and the remainder can be far above the square of the rounding error. A gate now
gives up below 1e-6. Nothing of value is lost above the noise either: a pair can only be that light if its neighbours have
together discarded about all of the weight. If no gate comes after the loss, the reading finds it, where an observable
would be divided by a norm below 1e-12. (A request whose only observable is the identity divides by nothing, and misses it.)

## Fail, or go on and say so?

Failing is the simplest way to give no number. But sites run ahead of a reading, so a cluster could fail at a gate that the
reference, stopped by `--stop-below-fidelity`, never reaches. And the smallest rung would fail a whole ladder. So the loss is
a running total in the site, and travels and rolls back with it. Every later point has `wiped_out`, fidelities of 0 and a warning,
by the same code wherever it runs. The values stay numbers, since JSON has no NaN; a program must look at the flag.

## Start states

Each site's norms were checked, but not how sites fit together, so a state of norm 0 passed. Contracting the chain would
settle it, at bond³ for each site, in order, on the coordinator. Instead each condition of the canonical form is applied to
one probe vector (`FormCheck` in `reference/state.py`), which took 0.09 s for a site of bond 1,024, in any order of shards.

A fixed tolerance would refuse our own saved states, which truncation has bent. Over 714 states of 16 qubits, at caps of 1
to 32, the form was off by at most 0.46 √(−log of the pessimistic fidelity), and by 2e-14 without truncation. We allow 10
times that root, plus 1e-3. So a hard-truncated state is checked only for its norms and for neighbours that multiply to
zero. If its norm vanishes over a longer stretch, the run reports it as wiped out.
