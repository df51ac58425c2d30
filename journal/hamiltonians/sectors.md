# Keeping the sector of the start bits

**The problem.** The strings of one term went into different gates. A blockade or a count then held only to the order of the step, and cooling magnified the leak
until another sector was all that was left. [One bug](../bugs/models/cooling-lost-particles.md) lost particles, and [another](../bugs/models/cooling-broke-a-blockade.md) a blockade.

## The gates

Only strings that flip the same qubits can cancel, and those with an even number of Y all commute, as do those with an odd number. So no gate on many qubits is needed:
it is enough that such strings follow each other, in one group. That is done only if they cancel somewhere. Otherwise a chain with all nine couplings would lose its two groups.

## Exact gates are not enough

Rounding leaves 1e-16 in every sector that no block keeps out, and a sector that is lower by the energy scale takes over after an angle of 37. A search has 90 or more.

| Option | Verdict |
|---|---|
| Refuse every constrained model | PXP without a detuning was right, and must stay accepted |
| A penalty as one more part of the Hamiltonian | On paper only. Its fields would merge into the bond terms, and the negative ramps would magnify the leak |
| The core of a wide hop on the two qubits that trade the particle | Chosen. The gates then have the count's blocks, which keep it exactly |
| Damp each forbidden pattern on three qubits by 0.02, with five gates | **Failed.** They do nothing to allowed states together, but each does alone. A gauge model of 21 qubits that had been right ended 3e-4 too high. With 0.3 it was right, but that gives no safety |
| Projectors on two qubits, between CX gates | Chosen. That model is right again. A lone forbidden pattern on three qubits has no such projector |
| Compare conserved counts at the end | It needs a list of the kinds of count, and misses Fredkin's sectors |
| Draw bit strings at the end, and seek a way to them from the start | Chosen. A way is a proof. If either side runs out of strings, the call is refused, and if the search gives up, the result is not `converged` |

The forbidden patterns come from a search within each pair or triple of qubits, in which a flip takes place if it might. So no allowed pattern is ever taken out.

What is left: a count of domain walls, or a count of ones beside `Z Z Z`, has neither blocks nor local patterns. If another sector is lower, such a search is refused, and only after it has run.
We found no way to know beforehand whether one is.
