# Under a threshold, leaving out idle qubits changed a shot

**How it showed.** With 12 of 127 qubits in use, the mean of two shots was 8.9e-7 off that of the same two trajectories.

**Found by.** A test of the clients and connectors, by a model.

**Cause.** The drift of single precision had just been shared among a program's sites, since it adds up along a cat state. But idle sites are left out only of some jobs.

**Fix.** It is shared among the whole chain, with those sites.

**Test.** `test_under_a_threshold_leaving_out_idle_qubits_changes_no_shot`, in `tests/frontend/test_trajectories.py`.

**Cost.** Such shots have fewer gates in single precision.

**The cat state itself** was tried again, on 20, 60 and 200 qubits at thresholds of 1e-5 and 1e-7, unbroken and in four stages. Y was within 5e-6 of 0 in all, which is far less than their fidelities allow.
