# Carry each qubit's axis through the gates, and a conserved charge shows itself

*[lasting-symmetries.md](lasting-symmetries.md) supersedes the last three sections: the allowance for noise, the costs, and what is not found.*

## The problem
The kernel splits a gate into blocks where its matrix has exact zeros. Circuits as people write them have none. Fusing
`cx`, `rx`, `cz` into a Heisenberg gate leaves entries of 2e-17 where 0 was meant. The transverse Ising chain conserves
parity along X, not Z. And a transpiler leaves each wire in a different basis between any two gates. In a study before
this work, 0 to 1% of such gates went by blocks.

## Options
1. **Let the user declare the charge**, as TeNPy and ITensor do. Not built: the user of a transpiled circuit cannot know
   it, and a wrong declaration would be a wrong answer.
2. **Let the kernel treat small entries as zero.** Not built: the kernel sees one gate, and cannot know how many more
   will drop as much. It also finds nothing outside the Z basis.
3. **Find each gate's own symmetry.** This fails on the gates that matter most. A Heisenberg gate conserves spin along
   every axis, and only the state says which one is wanted.
4. **Carry the start state's axes through the gates.** Each wire has one candidate, so there is no search. Chosen:
   `circuit/symmetry/search.py`.

The price of option 4 is that sites are stored in bases of their own, which readings and saved states must undo. Undoing them with
a last layer of gates would have needed no new format. But that layer would be dense, at up to twenty times the cost of
the others, and a time series or an early stop reads the state in mid-circuit. So each page of a program holds the site's
axis at every step, and the readout turns its operators.

## What may be called noise
Clearing entries of norm *d* moves an expectation value by at most 2*d*, and in the worst case that adds up over the
gates. So there is a budget for the whole circuit, 2e-9, and a field too weak to see in one gate still breaks the symmetry once
it has used the budget up. The first 1e-15 of each gate is free, since our own fusing makes errors of that size in
every entry; over 3 million gates the worst case is then 1e-8.

| Circuit | Norm cleared from a gate: median | largest |
|---|---|---|
| `heisenberg`, `fsim`, `echo` and `parity` as written | 2e-17 to 6e-17, or less | 1e-16 |
| `heisenberg` after Qiskit's levels 1 and 3 | 6e-16, 4e-16 | 7e-15 |
| `parity` after levels 1 and 3 | 2e-15 | 3e-15 |
| `fsim` after level 3, four seeds | 9e-16 to 7e-15 | 3e-12 |

**We guessed that no noise would pass 1e-12.** On one seed of four, a single gate from Qiskit's two-qubit synthesis did,
and a quarter of the circuit's gates lay in its light cone. The limit for one entry is now 1e-10. It is the budget that
keeps answers right, and that limit only saves time.

A transpiled circuit of millions of gates can use up the budget on noise alone: at 2e-15 a gate, after 2 million. The rest
then runs dense, and the result says where. Such a circuit is better submitted before transpiling.

## What it costs
Seconds for this pass, and for all of compiling, at 1,500 qubits on a busy host:

| | Gates | Found | The pass | In all |
|---|---|---|---|---|
| `lab` | 3,000,000 | none | 0.06 | 2.2 |
| `echo` | 3,000,000 | U(1) | 0.01 | 4.2 |
| `heisenberg` | 750,000 | U(1) | under 0.01 | 0.5 |
| `parity` | 750,000 | Z2, along X | 0.76 | 1.9 |
| `distinct` | 75,000 | none | 0.05 | 0.9 |

The walk through the layers costs a microsecond a gate, and about 25 for each new case of a matrix and two bases. That
would show at bond 2. So a circuit that is symmetric in the user's own basis skips it, and only its distinct matrices are looked at.

NumPy's complex products round differently with and without fused multiply-add, and its SVD by processor. A program that
was compiled on a coordinator must equal the one that `bondchain reference` compiles on a laptop, so the pass uses real
arithmetic, entry by entry, and reads the axes off the longest row and column of a table of rank one.

## What it does not find
- A symmetry that the circuit breaks and restores, as a ladder of `cx` around a rotation on three or more qubits does.
- A charge along another axis than Z in a run that starts from a saved state.
- More than one axis at once: SU(2) is used as U(1).
