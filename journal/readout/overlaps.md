# Matrix elements with a second state

## The problem

The only bra was a bit string. A structure factor of 50 spins needed a run, a saved folder and an export for each time: 266 s, where TeNPy alone took 43 s.
A second state raises four questions: how to contract it, where its sites live on a cluster, whose order of qubits counts, and where the phase is.

Times below are local ones, from two cores of a shared host. [The last section](#on-a-quiet-host) has those of a quiet one.

## The contraction

An environment between two states has no canonical form to be guessed from, so [stretches](stretches.md) do not apply.

| Option | Crossings for Z on each of n qubits | Verdict |
|---|---|---|
| Only walks to the right, each string carried to the end of the chain | n²/2, or 1,250 at n = 50 | Needs no new mechanism, but costs more than the gates. Not built |
| Two more traversals, with their halves kept on every site | 2n | Doubles what a reading keeps. Not built |
| **A walk from the right that leaves its halves where strings end, and one from the left with a branch for each beginning** | 2n | Chosen. Rows of tables needed walks from the right anyway |

Nothing is divided by the overlap. That would fail just where it matters: ⟨gs|S⁺ⱼ|ψ⟩ with ψ in another sector, where the overlap is exactly 0.
Environments are scaled by powers of two, so the logarithm survives at 3,000 qubits.

The bra's norm is found again at each point. It could be found once, but a bra that a cluster has kept never passes through one process.
In 15 steps of the structure factor, a profile gave 0.33 s to the two ordinary traversals, 0.17 s to the walk from the right and 0.15 s to that from the left, of 0.94 s for all reading. Gates took 0.80 s.

A saved state is in the user's basis, where a turned charge shows only as blocks that are multiples of each other. The environment would then fill with blocks that cancel.
So each site of the bra is turned back into its own basis, and the 2×2 matrix between the two bases has its rounding cleared.

## Where the bra's sites live

| Option | Cost | Verdict |
|---|---|---|
| A working copy on every machine, as for the program | The whole bra on each disk, which may be 100 GB | Not built |
| Inside each site of the state | Sites cross a cut at every layer, so it doubles that traffic | Not built |
| **As pieces that rest in the node's step queue** | Loaded once in each attempt, and sent only when a cut moves | Chosen. It needed no new message |

Unlike a start state, a bra is needed by every attempt, also by one that begins from a checkpoint. So it counts among the files without which a run waits, and in the memory that it claims.

## Whose order

Swaps can make a bond exponentially wider, so the fewer the better. A run with a bra is compiled to stay in one order: its start state's, or else the bra's.
In the usual cases, an echo or a correlator, the two are one state and nothing is swapped. Otherwise the client swaps the bra exactly, and the state that evolves is never truncated for the bra's sake.
The price is that the compiler cannot choose an order. We did not build the other way, in which it chooses freely and the bra follows.

## The phase

We expected to have to follow the global phase through the compiler, and had planned a number beside the tensors, with a mark for older folders that lack it. That was a wrong guess.
The compiler has multiplied the phase into a gate since the first release, for the sake of amplitudes. Fuzzing routed, woven and turned states against state vectors found no pass that loses it. Three things remained:

- The reader of OpenQASM 3 added each `gphase` to the circuit's own phase, so a series had them all from the start. They now stay in place.
- Qiskit's `compose` and `transpile` do the same, before we see the circuit. One of our own tests fell into that: its first two points were off by a phase, and the last two were right. The places cannot be recovered, so the result warns.
- A dynamic circuit's phase is dropped. Keeping it would change the digests by which saved runs are resumed, and the phase of a Kraus operator is a convention anyway. Such a state is marked, and the mark is inherited.

## What the audit found

Nine faults under a load of echoes gave 34 results, all with the reference's bits, and two breaches. A submission that was repeated after its bra's run had been deleted was refused, because the client asked for the bra's order.
And the small note that goes with a state had two copies, where circuits have three. Both were mended in the system.

## On a quiet host

Medians of three runs on an AMD EPYC with AVX2. The correlator of the structure factor, on 50 spins with 40 steps at cap 256, on four cores (`python -m benchmarks.structure_factor`):

| | Seconds (range) | Largest error |
|---|---|---|
| bondchain, with the import of the state | 5.4 (5.0 to 5.4) | 4.85e-7 |
| TeNPy, with one BLAS thread | 42.9 (42.0 to 43.4) | 4.85e-7 |
| TeNPy, with four | 55.5 (50.7 to 58.5) | 4.85e-7 |

Reading a saved state of 50 qubits with U(1) at bond 512, on eight cores, in seconds (`python -m benchmarks.readings`). The last three columns include loading or sending the state.

| Reading | Its CPU time | Python | Command line | Shared cluster |
|---|---|---|---|---|
| Z on every qubit | 0.23 | 0.8 | 1.3 | 2.1, as its first job |
| The same with a bra | 0.85 | 1.5 | 2.6 | 2.6 |
| A row of c†c | 0.36 | 0.7 | 1.7 | 1.3 |
| Each Z, and a row of ZZ | 0.63 | 1.0 | 1.7 | 1.4 |
| Each Z, and the density matrix of 2 far qubits | 0.83 | 1.2 | 2.0 | 1.6 |
| Each Z, and that of 6 neighbours | 0.56 | 0.9 | 1.6 | 1.6 |
| Each Z, and a charge | 0.54 | 0.9 | 1.6 | 1.3 |
| Each Z, and 10,000 shots | 15 | 5.2 | 5.7 | 4.1 |
| `bondchain.overlap` of two folders | | 0.5 | | |

On 16 qubits at bond 16, each takes at most 0.2 s from Python, 0.8 s from the command line and 0.5 s on a cluster, after the first.
