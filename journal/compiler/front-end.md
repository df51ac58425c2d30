# Go by what an operation is, read only true states, and fuzz against Qiskit

Since then, [Qiskit's synthesis](../bugs/circuits/synthesis-made-another-gate.md) and [its OpenQASM 3 importer](../bugs/circuits/slices-dropped-gates.md) have been replaced, and [steps are found before layers are counted](../bugs/series/points-inside-steps.md).

Used from outside, release 0.1 gave five wrong answers before the first gate had run. None came with a warning.

| What the user did | What came back |
|---|---|
| Gave one name to two gates with open controls | ⟨Z⟩ = −0.94 for −0.24: a cache was keyed by name |
| Named a gate `barrier` or `measure` | The gate was skipped |
| Ended a `//` comment with a lone carriage return | The gates after it were dropped |
| Read a kicked Ising chain every two layers | 1, 0.638, 0.585 for 1, 0.825, 0.638: a whole kick ahead |
| Put a barrier in a step, and appended the step five times | One point for five |

Our tests had compared with Qiskit on random circuits, but with Qiskit's own names, one line ending, and final states.

## Names

The walk over a circuit now matches on types. Two operations share a compiled gate only if they are one object, or the
same standard class with the same controls and angles, or calls of one definition in one file. The name still counts in one
place: Aer measures many qubits with a bare `Instruction("measure")`, which has no type or definition to go by.

We expected that to be all. But Qiskit goes by names too, in code that we call:

- Its synthesis of `ctrl @ z` takes any gate called `z` for its own. So a file's gates are renamed before they are loaded,
  and a block under an annotated modifier is rebuilt without the user's names.
- It reports a user's subclass of `RXGate` as a standard gate, whatever its matrix. Asking every item for its operation would
  make a Python object for each, so we ask only if such a subclass exists in the process.

Two cases stay out of reach, because the circuit is already wrong when we get it: `gate.control()` applied at once to a
gate with a standard name, and an inverted `StatePreparation`, which comes back from QPY uninverted (Qiskit 2.6).

## Line endings

Every line ending becomes a line feed on the way in, so the scanner, the comment patterns and the line numbers know of one.
Qiskit's two loaders disagree on whether a lone carriage return ends a comment: in OpenQASM 3 it does, and in 2 it does not.
Following the second drops gates that an editor shows; not following it differs from Qiskit in silence. So an OpenQASM 2 file
that mixes endings is refused if that would matter.

## What a layer is

*The rule for one-qubit gates below is superseded by [where-to-read.md](where-to-read.md).*

The compiler folds a one-qubit gate into the two-qubit gate *before* it, so a cut between two layers of the program held the next
kick. The options below were argued on small examples; only the last was built.

| Option | Verdict |
|---|---|
| Fold one-qubit gates forwards instead | Repairs "kick, bonds" and breaks "bonds, kick", which 0.1 had right. A qubit with no two-qubit gate would show nothing until the end |
| Cut the circuit's graph at each depth | Does not depend on the written order, but in a sweep the left end is many steps ahead of the right, and the sum over qubits belongs to no step |
| Refuse circuits that are not written layer by layer | Never wrong, but turns away every sweep |
| **Count layers in written order before fusing, and put a barrier at each point** | Each point is the state after some beginning of the circuit, and barriers already keep everything from crossing |

One-qubit gates between two layers may close a step or open the next. The last point is always the end of the circuit, so we
make the others look like it: if the gates that end the circuit also follow a layer, the cut comes after them. That gives the step
boundaries for "kick, bonds", "bonds, kick" and "half a kick, bonds, half a kick", and for bonds wrapped in changes of basis. With
angles that differ from step to step, the cut comes straight after the layer, which is still a true state.

The price, on 1,500 qubits and 749,500 two-qubit gates, with a point every 100 layers (one run each, CPU time, on a busy host):

| Circuit | Compiling, without and with | Peak memory | Layers of the program |
|---|---|---|---|
| `lab` | 0.6 s, 1.1 s | 105 MB, 97 MB | 1,000, 1,000 |
| `ising` | 1.6 s, 2.1 s | 224 MB, 406 MB | 1,000, 1,000 |
| `distinct` | 4.3 s, 5.8 s | 705 MB, 1,758 MB | 1,000, 1,000 |
| `staircase` | 0.6 s, 0.9 s | 103 MB, 113 MB | 2,497, 736,751 |

- Memory grows because nothing may be fused until the end of the circuit has been seen.
- **Sweeps pay most.** Each of their gates is a layer, and sweeps cannot overlap across a point, so points that are closer
  than a few sweeps make the run serial. (This one is now refused for having too many points.) A true state of the whole chain
  has that cost, with barriers too; 0.1 avoided it by reading states that the circuit never had.
- The last bits of a result now depend on `every_layers`, as they did on `at_barriers`, and a program can be read only at the
  spacing that it was compiled for.

Without such readings, those four circuits and a `QuantumCircuit` compile to the digests of 0.1. Times are equal within the noise:
the best of five was 0.48 s against 0.46 s for `lab`, 0.96 s against 1.00 s for `ising`, and 0.77 s against 0.73 s for the object.

## Fuzzing

Qiskit cannot judge a circuit with misleading names, since it is misled as well. So `tests/fuzz/` makes each circuit twice from one
seed: a harmless twin for Qiskit, and an awkward one for us. It compares the whole unitary with its phase, and the unitary at each
barrier. Other targets damage texts and programs byte by byte, and give the kernel pairs of any shape and spectrum.

On release 0.1, the 60 seeds of `make test` fail 31 times for circuit objects and 22 times for awkward texts. On the new code,
the first minutes of fuzzing found:

- a traceback for a definition that divides by zero. The repair of names had brought it in: a `match`
  pattern read `.definition`, which Qiskit builds on demand, outside our guard;
- that a file could define its own `h` for the bulk reader, but not once one statement sent it to Qiskit's loader;
- syntax errors of OpenQASM 3 that had lost their line.

A separate, rougher fuzzer then found that files on physical qubits (`$0`) were refused by the slow route. Ours does not write those.

`make fuzz` installs a second copy of the package in `build/sanitised`, with AddressSanitizer and UBSan. A planted overrun of one
element in `fuse` was reported at once, with its seed. An overrun from one of the kernel's scratch arrays into the next would not be
seen, where both lie in one allocation.

Two runs under the sanitisers (seven minutes on four cores, five on three) found nothing. They compared 3,519
circuit objects, 1,547 exports, 1,334 awkward texts, 809 damaged texts and 870 gates of the kernel; 9,596 damaged texts and 30,463
damaged programs were refused.
