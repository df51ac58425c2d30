# Keywords of OpenQASM 3 were refused in OpenQASM 2

**How it showed.** A file with `creg output[2];` and a condition on one bit gave "unexpected `output`".

**Found by.** A model's reading of the code against its dependencies, and of public bug reports against other simulators.

**Cause.** The file was read as version 3, with its names as they were.

**Fix.** Registers, gates and arguments get other names, in [the pass over statements](../../compiler/statements-as-written.md). A noise model still sees the written ones.

**Test.** `test_any_name_may_be_a_keyword_of_version_3`, in `tests/circuit/readers/dialects/test_version_2.py`.

**Cost.** None measured.
