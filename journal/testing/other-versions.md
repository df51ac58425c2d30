# The quick tests at other versions

The tests of `circuit`, `config`, `mps`, `protocol`, `readout`, `reference` and `results` were first run by hand in two more environments. `make oldest` and `make newest` now do so. CI calls both after `make test`.

## The lowest versions that were allowed

`uv pip compile --resolution lowest-direct` chose them. 4,747 tests passed, 90 failed and one could not start.

| Failures | Cause | What was done |
|---|---|---|
| 11 | Before 0.21, msgspec's errors are no `ValueError`, so bad uploads and packets raised past their handlers | The bound is now 0.21 |
| 8 | They pass with Qiskit 2.3, the newest that PennyLane's plugin takes | The bound is now 2.3 |
| 1 | Qiskit 2.3 defines `MultiplierGate(2, 3)` on a qubit too many, and we ran it | [It is refused](../bugs/circuits/a-definition-wider-than-its-gate-was-run.md) |
| 9 | A sweep's program differs from that of Qiskit's own binding | Nothing: the values agree with state vectors to 5e-15 |
| 1 | `tests/protocol/test_ledger.py` has a test that needs etcd | It says so, which leaves it out of the quick tests |
| 60 | By their messages, the test needs a newer Qiskit, or one version refuses what the other takes | Nothing. A state by a large integer in a QPY file was checked, and is right. Two files with a block named `qft_dg` led to [a wrong answer](../bugs/circuits/older-qiskits-mistook-a-saved-inverse.md) |

## Python 3.15.1, with NumPy 2.6 and SciPy 1.18

4,711 tests passed, and 12 failed. Eight of those, and six whole files, lacked stim, quimb or TeNPy. No failure was the product's.

| Failure | Cause | What was done |
|---|---|---|
| `os.memfd_create` is missing | That build of Python lacks it. Only the test used it | The test calls the C library's function |
| "Input matrix is not unitary" | Qiskit raised it while the test built its circuit. Its synthesis of a matrix near the identity fails or not by the last bits | The test takes the first three of six matrices that Qiskit can control, and insists on three |
| The compiler took 592 bytes for each further gate, where 410 are allowed | NumPy 2.6 tells `tracemalloc` of the new size of a resized array before it drops the old one: 401 MB for an array of 201. An array grown in 100 steps touches 195 MiB with either NumPy, and compiling 800,000 gates touches 369 MB, against 362 with NumPy 2.4 | The test is skipped from NumPy 2.6 on |
| A run calls code that the fingerprint does not hash. This came up only later, when the test ran alone | Those were `__annotate__` functions, which Python calls when a class's annotations are first used | The test leaves them out |

## The targets

Each target makes a fresh environment from a pinned file in `tests/versions/`, and installs the package from a copy of its source. `make pin` refreshes the files.

| Choice | Why |
|---|---|
| Qiskit's bound stays 2.3, and the cases that need more are marked | A bound of 2.6 would need no marks, but would shut out PennyLane's plugin |
| The marks go by versions, and not by what can be imported | A package that is missing by mistake must fail `make test` |
| Only direct dependencies are at their lowest | Some cannot be even that: pyOpenSSL needs cryptography 49, and Typer needs Rich 13.8 |
| The tools of the tests are not at their lowest, and Hypothesis is at the usual pin | Another version draws other examples |
| Python 3.15 has no TeNPy and no quimb | TeNPy has no wheel for it, and quimb's Numba would hold NumPy at 2.5 |
| Python 3.15 has a development build of stim | No release has a wheel for it. If that build is withdrawn, run `make pin` |
| They use half as many processes as cores | Some quick tests start processes of their own |
