# A narrower stage forgot where the other qubits were

**Fixed.** Found by an independent test of fixes, by a model.

**How it showed.** A stage left five qubits on 0, 1, 2, 4, 3. The next was transpiled from three qubits onto the same device. A plain third stage was then accepted, and measured the last two qubits exchanged.

**Cause.** A stage's final layout replaced the one before, even if it was shorter, and only the qubits that both layouts have are compared. A plain first stage lost its places in the same way.

**Fix.** A result's `final_layout` goes on with the qubits that only earlier stages had. Copying their places would not do: to the narrower stage they are spare qubits, and its routing swaps through them. So the program notes those moves as `moved_spares`.

| Option | Outcome |
|---|---|
| Refuse a narrower stage | It would refuse chains that run rightly |
| Mark the other places as unknown, and refuse a wider stage later | Likewise, and it needs a new field too |
| Work the moves out from the initial and final layouts | Those do not say which spare qubit went where |
| Note the moves | Chosen |

**Test.** `tests/frontend/test_stage_layouts.py` has that case, and draws chains of four stages, which it holds against a state vector. A stage that finds its qubits must run, and any other must be right or refused. On the old code 2 of its 40 seeds gave wrong values. With the fix, 500 seeds passed.

**Cost.** One more field in a result, and in a program whose routing moves spare qubits of a start state. The state at the end of such a chain has the layout of all its qubits. So a primitive refuses it for a narrower circuit with other places, where it used to move it.

**Where a chain ends.** A run with `start_state` has no earlier stages, and a checkpoint knows only its own program. The spare qubits of their states have the device's numbers.
