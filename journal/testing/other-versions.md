# The quick tests at other versions

The tests of `circuit`, `config`, `mps`, `protocol`, `readout`, `reference` and `results` were run in two more environments. CI does not do so yet.

## The lowest versions that were allowed

`uv pip compile --resolution lowest-direct` chose them. 4,747 tests passed, 90 failed and one could not start.

| Failures | Cause | What was done |
|---|---|---|
| 11 | Before 0.21, msgspec's errors are no `ValueError`, so bad uploads and packets raised past their handlers | The bound is now 0.21 |
| 8 | They pass with Qiskit 2.3, the newest that PennyLane's plugin takes | The bound is now 2.3 |
| 1 | Qiskit 2.3 defines `MultiplierGate(2, 3)` on a qubit too many, and we ran it | [It is refused](../bugs/circuits/a-definition-wider-than-its-gate-was-run.md) |
| 9 | A sweep's program differs from that of Qiskit's own binding | Nothing: the values agree with state vectors to 5e-15 |
| 1 | `tests/protocol/test_ledger.py` has a test that needs etcd | Nothing |
| 60 | By their messages, the test needs a newer Qiskit, or one version refuses what the other takes | Nothing. A state by a large integer in a QPY file was checked, and is right. Two files with a block named `qft_dg` were not traced |

## Python 3.15.1, with NumPy 2.6 and SciPy 1.18

4,711 tests passed, and 12 failed. Eight of those, and six whole files, lacked stim, quimb or TeNPy. Two call `os.memfd_create`, which that build lacks.
Two were not traced: `test_a_controlled_block_with_a_parameter_and_a_unitary` got Qiskit's "Input matrix is not unitary", and the compiler took 592 bytes for each further gate, where a test allows 410.
