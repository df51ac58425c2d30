# What a point of a time series means, and what it costs

The layers of a series are now counted on the circuit, and not on the program: see [front-end.md](../compiler/front-end.md).

## A layer is not a moment of the circuit

A series is read at layers of the *program*, because those are the cuts at which sites can be kept without stopping.
But the compiler folds one-qubit gates into their neighbours, and moves qubits with swaps. That misled us twice, and a third
time after release 0.1: [front-end.md](../compiler/front-end.md) tells how the layers came to be counted on the circuit instead.

**The start state.** `--start-bits` was first compiled into X gates (up to commit 9cb1d77), and every final value was
right. Then a report of a domain wall showed all spins up at layer 0, where the X gates had not yet been applied. The same
holds for longer wherever a qubit's first gate comes late. A barrier after the X gates would have left layer 0 wrong, and
shifted all the others by one. So the bits are now part of the request, and each site is *made* in its bit (commit b2b9d48).
That also took the option out of the compiler, and lets a compiled program start from any bits.

**Routed circuits.** Between barriers a qubit may be away from its site, and "Z5" would then be some other qubit's.

| Option | Verdict |
|---|---|
| Bring every qubit home at each point | The program, and so the final bits, would depend on how often one looks. (They now do, for [another reason](../compiler/front-end.md)) |
| Track the permutation, and read through it | Right for Pauli strings, but a bond's entropy would belong to no fixed cut |
| **Refuse `--every-layers` if there are swaps** | Barriers already bring qubits home, and the message says to use them. Superseded: [every point is now a barrier](../compiler/where-to-read.md) |

An early stop can still land between barriers. Its result then carries a warning.

## No point missing or doubled

Clients never add points to a list of their own. They fetch the whole series so far, which the leader has committed in
order, and pass it on only if it is longer than the last. So a rollback, a new leader, or a run that began in the caller's
process and moved to a cluster needs no care. The price is a fetch that grows with the series; it is held to 5% of the
time, so points of a long series arrive in batches.

`tests/frontend/test_execution.py` follows a ladder while the cuts jump, three nodes and the coordinator are killed, and once
every process. Its first version killed nodes by name, and failed its own count of restarts: a blow could miss the run, or
land before the last was felt, and no checkpoint had been saved yet. It now waits for a checkpoint, strikes a member of the
run, and requires four restarts, none of them from gate 0.

## The cost

`benchmarks/series.py lab`, before [native readings](native-readings.md): 1,500 qubits at bond 64, all 2,999 ⟨Z⟩ and neighbouring ⟨ZZ⟩ every 100 layers, against one ⟨Z⟩ at
the end. Whole runs of 400 layers on six nodes, in turn, on a shared host with a load of 16 to 32.

| Seed | Wall, without | with | CPU in gates, without | with | Added wall time | The same, for equal gate speed |
|---|---|---|---|---|---|---|
| 0 | 59.7 s | 59.9 s | 289.5 s | 285.3 s | 0.3% | 1.8% |
| 1 | 48.1 s | 50.9 s | 249.3 s | 253.9 s | 5.7% | 3.9% |
| 2 | 50.6 s | 62.9 s | 261.2 s | 301.5 s | 24% | 7.7% |

The median is 5.7%, and the aim was 10%. In the third pair the very same gates took 15% more CPU time, as the host's load
rose; the last column divides that out. Three more pairs, of 300 layers at a load of 115, changed the total CPU time by
+3.3%, −1.7% and −2.4%. Their wall times, from 44 to 93 s, say nothing.

Dense series are another matter. One reading costs about as much as a layer or two of gates (see [readout.md](readout.md)),
so a point after every Trotter step can double a run.
