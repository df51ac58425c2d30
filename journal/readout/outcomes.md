# Outcomes and seeds

## The problem

In release 0.1, `--shots` sampled all qubits and ignored the circuit's measurements, so a transpiled circuit's shots were
silently in another order than its author's. `Sampler` walked the circuit a second time to find them, and kept only the first bit of
a measurement of several qubits. And the default seed was 0, so every call gave the same shots.

## Where the measurement map lives

| Option | |
|---|---|
| The client reads the circuit again | Two walks can disagree, as they did. And `submit` sends a file that only the coordinator parses |
| **In the program's header** (`mps/wiring.py`) | The compiler's one walk finds it, and whoever assembles the result counts the outcomes |

It is not part of the program's digest, since it changes no gate.

A transpiler's layout is reported and not applied. Qiskit's own convention is that the user moves an operator with
`apply_layout`, and we cannot tell whether they have: applying it again would give a wrong answer in silence. So `run` warns, and the
primitives, whose users know the convention, do not.

## The seed

It must be new for each run, but the same when a run is resumed or sent again, or else `--dir` and `--key` would refuse it as having other
settings. A file in the folder would be one more thing to write durably and to lose. Instead the seed is a hash of what already
identifies the run: the submission's key, which is random unless the user gives one, or the public key of the folder's cluster.
So a `--key` that is used again after its run was deleted draws the same shots.

These options were argued, and nothing was timed.
