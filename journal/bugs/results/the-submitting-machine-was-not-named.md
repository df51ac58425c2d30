# The machine that compiled and submitted a circuit was not named

**This is fixed.**

**How it showed.** A QPY file with `StatePreparation` gates was submitted from a machine with another processor. The cluster gave ⟨Z⟩ = 0.139 and the reference on a node 0.039, under equal fingerprints.
The same command with the same key from a third machine was refused, with the advice to repeat the command.

**Found by.** An attack on the fix of [the coordinator's bits](coordinator-compiles-other-bits.md).

**Cause.** That fix has `submit` compile such a file itself. The coordinator then gets a finished program, and did not learn that its bits depend on who made it.
The same had always held for large files, and for `run` and the primitives on a server.

**Fix.** A client that compiles sends its fingerprint as `compiled_with`, if the program may depend on it, and the result's `arithmetic` names it.
The repeat from another kind of machine is still refused if it makes another program, since that may be another gate. The refusal now says so, names the run that is there, and gives the ways to go on.

**Test.** `test_a_result_names_the_machine_that_compiled_and_sent_its_circuit` in `tests/service/test_compiling_host.py`.

**Cost.** The client works out its fingerprint once. A submission has one more field, which an older coordinator refuses.
