# An echo with QDrift was not the identity

**This is fixed.**

**How it showed.** Three steps of a `PauliEvolutionGate` with `QDrift`, and then its annotated inverse three times, gave 1.86 for a sum of ⟨Z⟩ that must be 3.
So did an inverse that came first, lay in another block or loop, or had a parameter as its time. After one plain step, 39 steps under an annotated control all repeated that step's draw.

**Found by.** An attack on the fix of [the draws](qdrift-is-drawn-at-each-compilation.md).

**Cause.** That fix gave each place of a gate its own draw, and tied every annotated operation to the last plain place of its base, whatever its modifiers. That is right only for one gate that is followed by one inverse.

**Fix.** The tie is gone, so each place has its own draw, also under a control. A draw that is needed while an inverse or a negative power is worked out is refused, at any depth.
The refusal gives the way out: decompose the steps, which fixes their draws, and invert that circuit.

We did not pair each inverse with an earlier place. Qiskit copies gates when it builds blocks and binds parameters, so nothing reliable says which place is meant.

**Test.** `tests/circuit/readers/test_random_formulas.py`: eight kinds of echo, each refused and each the identity by the way out, and the draws under a control.

**Cost.** One gate followed by its annotated inverse was right, and is now refused too. So is such an inverse with no gate to undo: `inverse()` without `annotated` gives that one, as a new draw.
