# A backend that asks the transpiler for nothing, and PennyLane in a folder of its own

PennyLane, and any code that calls `backend.run`, could not connect: we had only primitives. Such code nearly always
transpiles first, so the backend's *target*, its list of gates and couplings, decides which circuit we get.

## The target
A line as the coupling map would have Qiskit route by counting swaps, knowing nothing of bond dimensions, and would pad
every circuit to the target's width. So the target has no size and no couplings. PennyLane wants a number all the same,
and `Backend.num_qubits` gives it the compiler's limit.

We guessed that listing every standard gate would make transpiling harmless. It did not. These are the two-site gates of our program:

| Circuit | As written | Transpiled, with standard gates only | With the present target |
|---|---|---|---|
| Ising chain, 40 qubits | 234 | 234 | 234 |
| Heisenberg chain as `PauliEvolutionGate`, 20 qubits | 114 | **742** at every level, 494 of them swaps | 114 |
| Swap network, 12 qubits | 66 | 66 at levels 0 and 1, **144** at 2 and 3 | The same |

Qiskit unfolds an evolution into few gates between distant qubits. So the target also lists the large gates of its library, which
our reader unfolds by their definitions. The last row remains. From level 2 on, Qiskit's first stage removes swaps, and also dropped an `rzz(1e-6)`.
A backend may choose only later stages, when those gates are gone. The docs say to transpile at level 1, or not at all.

Evolutions have since [left the target again](../bugs/clients/the-transpiler-made-an-evolution-exact.md), since the transpiler changed them. Under a noise model the target [has only that model's basis](../bugs/clients/transpiling-took-the-noise-away.md).

## Qiskit's conventions
We ran Qiskit's own tests of its primitives (August 2026) with ours in their place. One needs a `reset` in mid-circuit, which was refused then. The other differences are meant:

| Qiskit's test expects | We do |
|---|---|
| The metadata to have only its keys | Add the truncation error and the fidelities, as Aer and IBM add theirs |
| `precision` to add Gaussian noise | Raise the cap until the error is below it. Noise on purpose helps nobody |
| A `for` loop to be refused | Run it |
| A count of 168 to within 10%, with its own random numbers | Draw 143, which is 1.9 standard deviations off |

Its tests of `BackendSamplerV2` and `BackendEstimatorV2` pass on our backend: 37, and one more that builds another backend was not run.
Qiskit suggests a warning for an unknown option of `run`. We refuse it, because an ignored option can mean a wrong answer.

## PennyLane's versions
pennylane-qiskit 0.45 needs Qiskit up to 2.3.0, Aer 0.17 and autoray 0.8.4. Our tests had 2.6.3, 0.18.4 and 0.11.
One environment would have held every test and benchmark back, with an older Aer as the rival. Overriding the plugin's limits would
test what no user can install. So `make pennylane` installs it with its own pins into a folder, and one test runs a process with that folder first on its path.
That also tries us on an older Qiskit.

## Starts and layouts, as of release 0.4

The start of a primitive or the backend is that of your own qubits, and follows a transpiled circuit's initial layout. One that also covers the spare qubits of a wider device has that device's numbers.
The state of a transpiled run is moved from its final layout to the next circuit's initial one. If those differ, and that circuit has the trivial layout or another number of qubits, it might be written in the device's numbers, so it is refused. A circuit that is not transpiled takes the state as it is, with a warning.

The `Estimator` defaults to a cutoff of 1e-24 and to double precision, since optimisers find slopes by steps of about 1e-8.
