# A file's own gate became a barrier

**How it showed.** With `hqslib1.inc`, a gate called `group1` or `sleep` was dropped: Z was 1 for -1.

**Found by.** A model's reading of the code against its dependencies, and of public bug reports against other simulators.

**Cause.** A pattern took each such name for the library's.

**Fix.** In [the pass over statements](../../compiler/statements-as-written.md), the file's declarations come first. Our own definitions also keep their meaning if the file defines `rzz` or the like anew.

**Test.** `test_a_files_own_gate_wins_over_the_librarys`, in `tests/circuit/readers/dialects/test_version_2.py`.

**Cost.** `group1` and `order1` are refused unless the file defines them.

**A regression.** An independent test of this fix, by a model, found that `opaque sleep(t) a;` got a file refused, as that declaration won over the library too. An `opaque` declaration of any of the library's gates is now dropped. See `test_the_librarys_gates_may_be_declared_as_opaque`.
