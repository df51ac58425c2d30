# A unitary run from a reordered state refused entropies with shots

**Fixed.** Found by an independent test of the clients and connectors, by a model. Either alone ran.

**Cause.** The state's order was kept for any job with shots, in case its circuit had draws that follow the order.

**Fix.** `with_start_in_order` asks the compiler once the job has all its circuits, and orders the state if none is dynamic.

**Test.** `test_a_unitary_run_from_a_reordered_state_has_entropies_and_shots` in `tests/frontend/test_seams.py`. It replaces a case in `test_qubit_order.py` that expected the refusal, against docs/qubit-order.md.

**Cost.** Such a job is compiled twice. A list that has both kinds of circuit is still refused.
