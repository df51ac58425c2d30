# A warm gate dropped heavy new states for light old ones

**How it showed.** A bond was at its cap, with some very light states, when a weak coupling between two idle qubits began. The default had 26,750 times the error of the full update.

**Found by.** The outside review of b0c0a14.

**Cause.** The new Schmidt vectors were orthogonal to all old ones. A warm gate has few spare vectors or none, so it did not see them, and its check, the lag, is exactly 0 for such a loss.

**What failed.** We first asked that the loss be at most half the lightest weight that is kept. That mended the case. But in 11,500 circuits with much
structure (`tests/mps/kernel/structured.py`), 3 of 690,000 warm gates still lost far more than they had to, one of them 9e-6 where the SVD lost 4e-29. Kept
vectors are not quite Schmidt vectors, so a mixture of them can weigh nothing while each weighs much.

**Fix.** A warm gate that loses more than the cutoff now factorises the Gram matrix of its new left vectors, less twice its loss (`warm_split_stands` in `warm.c`).
That succeeds only if every mixture outweighs the loss twice, and the same factor gives the true lag, which the old weights had understated.
In 16,000 more circuits, one gate of 870,000 then lost seven times the least possible, as its single probe missed most of the lag. There are now four.
With those, no gate was at fault in 15,000 circuits with 780,000 warm gates. Two of these circuits ended 3 and 5 times as far off as with the full update, though
their warm gates together lost within 2% of the least possible for the pairs that they were given.

Warm gates had been mended three times before, and this check found another gap straight after the fourth. So **the full update is now the default,** and warm gates need `--update auto`.

**Tests.** `test_heavy_new_states_are_not_dropped_for_light_old_ones`, `test_circuits_with_much_structure` and `test_runs_have_no_warm_gates_unless_asked` in `tests/mps/kernel/test_warm_gates.py`.

**Cost.** By default, circuits of small steps lose [what warm gates gained](../../../docs/performance.md): 1.2 to 1.7 times the CPU time. Other circuits lose nothing.
A run that was made with the old default is another job than one with the new, so its key or `--dir` needs `--update auto`.
