# A symmetry should outlast the transpiler, the preparation and the saved state

[Carrying each qubit's axis](finding-symmetries.md) found the symmetry in 18 of 23 circuits as people write them. It lost XXZ from singlets
and from a Néel cat (where its bases were worse than none), Ising from GHZ, Hubbard by Jordan and Wigner, and double excitations. A transpiled
XXZ chain used up the allowance for noise after 70,000 gates. And a narrow anneal spent 15 s in the search for 5 s of gates.

Now 22 of the 23 are found, as written and after each of Qiskit's four levels. Double excitations keep only parity. Whole runs of
24 qubits at cap 256 on one core, three times in turn with commit 23a2faa:

| Circuit | Before, s | After, s | Charges |
|---|---|---|---|
| XXZ from singlets | 0.89 to 0.96 | 0.30 to 0.33 | U(1), was Z2 |
| XXZ from a Néel cat | 3.3 to 3.8 | 0.34 to 0.37 | U(1), was dense |
| Ising from GHZ | 4.2 to 5.3 | 1.3 | Z2, was dense |
| Ising from a saved state | 5.2 to 5.5 | 1.6 to 1.7 | Z2, was dense |
| Hubbard by strings | 2.8 to 3.8 | 0.31 to 0.39 | U(1)×U(1), was Z2. The largest error is 2.9e-3, and was 3.1e-3 |
| Double excitations | 4.1 to 5.5 | 1.4 to 1.5 | Z2, was dense |

## A transpiler's noise

We had guessed 2e-15 a gate. At levels 2 and 3 it is mostly 1e-14, but it has a long tail, and is the same in every step. Of 3,000 short XXZ
circuits at level 2, 24 had more than 5e-12 a gate, and one had 1e-9. No allowance for the whole circuit can take 3 million of those, and
still keep a field of 1e-11, which moves a value by 2e-8 in 4,000 layers.

| Option | Verdict |
|---|---|
| An allowance for each qubit | At 1e-8, it fails one set of angles in a hundred. At 1e-6, it drops real fields in every circuit |
| Tell noise from a field by its form | Both come as an angle that is almost a multiple of π/2. We know of no test that would tell them apart |
| **Go by who wrote the circuit** | Only a circuit of hardware gates has no allowance, just the limit of 2e-10 for an entry. The result reports what was cleared |

`benchmarks/compile.py --transpiled 10`, seeds 201 and 202, kept the blocks of all 3,012,990 gates for 20 sets of angles at each level. It repeats
ten transpiled steps, because a flat circuit of 450,000 gates already takes Qiskit 7 GB; that one kept all its blocks too. About one set in
3,000 will still lose them, with a warning. Near the Heisenberg point Qiskit may also round the gate by 3e-5, which really leaves only parity.

Errors against a state vector, for 8 qubits and 4,000 layers, with a field at each step that is close to resonance:

| Field | Its effect | Error, as written | Error, transpiled at level 1 |
|---|---|---|---|
| 1e-6 | 2e-3 | 4e-10 | 2e-9 |
| 1e-9 | 2e-6 | 4e-10 | 7e-8, with a warning |
| 1e-10 | 2e-7 | 3e-10 | 2e-7, with a warning |
| 1e-12 | 2e-9 | 3e-10 | |

That last column is the price. Qiskit's own noise, in five of the worst circuits, cost at most 4e-10.

## Preparations

A Bell pair has three parities, and the old walk always followed YY. We considered finding the bases from the later gates alone, but for small
steps their axes are ill-conditioned. So the walk tries nine ways through the gates on fresh qubits, on the circuit's first layers, and the
user's own basis competes as a tenth. In 400 random preparations of pairs, cats, W states and Toffoli gates, untranspiled, the choice was never worse than none.

Letting a wire carry the identity gave double excitations their parity. It also misled us twice. A parity of a few qubits is true and useless, yet
scored best on a long GHZ chain; and on Hubbard the parity of one spin beat that of both. Now a dense gate scores as dense, and strings are
rewritten before the scoring.

A true superposition of charges, such as one `ry` in an XXZ run, stays dense. By blocks it would need a copy of the bond for each charge.

A saved state needed no new format. Its blocks show the basis that it had, so the compiler starts from those axes.

## Strings

Rewriting `PauliEvolutionGate` would take strings of any length, but only from a circuit object that was never transpiled. We chose the matrices:
five fused gates on three qubits become three, whoever wrote them. Over 5,400 layers the error is 1e-12. Longer strings get a warning with the
recipe. Routed QAOA got that warning too, until we required the gates around the rotation to be CX gates.

## The search

We built the walk twice: as a loop of 69 lines in C (commit 67018c3), and in NumPy, guessing many layers at once. Microseconds for each gate,
best of two on a busy host:

| Circuit | Before | C | NumPy |
|---|---|---|---|
| Anneal, 12 qubits | 86 | 1.2 | 1.6 |
| Anneal, 1,500 qubits, no two gates equal | 7.5 | 2.3 | 2.6 |
| `parity` | about 1 | 0.16 | 0.6 |
| Anneal, 12 qubits, transpiled: new axes in each layer | 69 | 1.6 | 55, so it gives up after 0.1 s |
| `lab`, no symmetry | 0.02 | 0.03 | 0.01 |

C is the better walk, but native code is at its limit of size, and NumPy matches it except where the axes change in every layer. There, the walk
compares its rounds with what a parity could save at the run's cap, and gives up when it falls behind. So a program can depend on the cap, though
only in that case. The whole run of a narrow anneal at cap 16 went from 20 to 29 s to 5 to 7 s.

The saving is an upper bound, since bonds may stay below the cap. And at bonds of 8 or less, where blocks save nothing, a successful search
still costs up to 3 µs a gate, or a third of compiling. `chain` pays 0.7 µs a gate to learn that it has no symmetry.

## Loops

Three million gates in a `for` loop took 48 s to compile from OpenQASM 3, and 14 s from a circuit object. We blamed our walk over the turns, and
unfolding the body once did bring the object to 2 s. But the file's time was in Qiskit's parser. A loop that does not use its variable is now
written out as text for the bulk reader, and takes 5 s.
