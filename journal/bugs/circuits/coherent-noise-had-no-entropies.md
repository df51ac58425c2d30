# Shots under coherent noise had no entropies

**How it showed.** With only coherent errors and distant gates, entropies of shots were refused, with the advice to do what the user had done.

**Found by.** An independent test of the compiler, by a model.

**Cause.** The compiler counted on the sorted copy of a trajectory. But a program that draws nothing is not dynamic, and gets none.

**Fix.** If all events are fixed gates, the qubits' order is chosen as for one state.

**Test.** `test_shots_under_only_coherent_errors_have_entropies_in_any_order`, in `tests/circuit/dynamic/test_noise.py`.

**Cost.** None. To compile such a circuit as a unitary one would have changed the programs of stored runs.
