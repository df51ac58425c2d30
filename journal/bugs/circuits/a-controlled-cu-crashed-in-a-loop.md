# A controlled `CUGate` crashed in a loop

**Fixed.** Found by an independent test of the fixes to sweeps and series, by a model. It raised a `ValueError`.

**Cause.** Its `base_gate` is a `UGate` that also holds the fourth angle, and `_remade` controlled that.

**Fix.** It is made again as a `CUGate` under the other controls.

**Test.** `tests/circuit/readers/gates/test_shared.py`, with open controls and in sweeps.

**Cost.** None.
