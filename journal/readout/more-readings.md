# Density matrices, charges, rows and ladder operators

## The problem

Each of these could be spelled as Pauli strings, at a price. A density matrix of 6 qubits was 4,095 strings and 3.3 s, beside a run of 0.6 s. A row of a table cost the whole square: 57 s, against 7.8 s by strings.
A million shots with 163 distinct outcomes took 58 s. Two mechanisms serve all but the last: a walk may go from right to left, and it may carry labelled *branches*.

Times below are local ones, from two cores of a shared host, for 50 qubits at bond 256 with U(1). Z on every qubit took 0.04 s of CPU time there.

## Ladder operators

A new kind of walk for complex matrices would have needed its own error bars, means over shots, light cones and tables. Instead the parser writes a product as Pauli strings,
and an observable that is not Hermitian becomes two that are. All the rest then works unchanged. It costs nothing, since the four strings of S⁺S⁻ or c†c were already [one open string](large-bonds.md).

The keys are `Re NAME` and `Im NAME`. With the real part under the plain name, a script would have taken half of a value for the whole in silence.

## Rows

The columns left of a row each began an open string of their own: n²/8 crossings. As mirror images they are one. A row of ZZ took 0.08 s, and one of c†c 0.07 s.

For a list of observables the direction must be guessed. The first rule mirrored a string if more strings shared all its later letters than all its earlier ones. That missed fermions, whose strings of Z all differ:
a row of 200 took 5,148 crossings. Counting only who shares the first or the last site gives about 200. The mirrored plan is taken only if it saves a quarter, so other requests keep their plans.

## Density matrices

Open legs from the left make 4ᵏ/2 branches. For 6 neighbours that is 528 before the last site. Opening the last three from the right leaves 36 on each side, which meet in traces: 0.11 s.
The walk takes the tensors of those last sites along, and so needs no second walk. That works only where they lie within 8 sites. Far qubits are opened from the left, except for the last.

## Charges

Sectors have no labels, so the weights of a bond's sectors cannot simply be read off, and they would serve only a conserved charge in the order given. A branch for each count serves any qubits and any axis.
If the charge is conserved, each branch has only its own sector's block, and all together cost one traversal: 0.07 s.

## Samples

| Option | Verdict |
|---|---|
| One count for each beginning, split by binomial draws | The cost follows the distinct outcomes alone. But every seed would give other samples than before, and the shots of a dynamic circuit could not keep their own numbers. Not built |
| **Each shot keeps its random number, and shots with one beginning share a vector** | Chosen. 131,072 shots of a peaked state at bond 100 took 0.18 s for 12.6 s, and were the very same samples. A million took 1.4 s, and 1.7 s at bond 274 |

At first each walk still had 4,096 shots, so a million took 12,250 small steps, and the kernel was a twentieth of their time. The rest was Python, the random numbers and the bit strings.
That was the worst gap among the new calls: threads only queue for the interpreter, and the reading looked slow enough to start a cluster for. With four batches to a walk,
a million shots with 144 outcomes at bond 278 took 1.2 s for 6.8 s from Python, 2.9 s for 7.3 s from the command line, and 4.2 s for 6.1 s on a shared cluster.
More batches would share more, but a walk must have room for a vector for each of its shots.
Once half of a walk's shots are alone, it goes over to the old route, in which the kernel draws for 64 sites in one call.
