# A laid-out stage could follow a plain one

**Fixed.** Found by an independent test of the fixes to sweeps and series, by a model. It acted on other qubits, and its value had the wrong sign.

**Cause.** `Past` compared nothing if `final_layout` was empty. An empty stage also dropped the layout.

**Fix.** Empty means that no qubit has moved, and a stage without gates passes the layout on. The result of an earlier release has no layout, but its warning tells that it had one. It is followed as before.

**Test.** `tests/frontend/test_seams.py`.

**Cost.** A plain stage that was written in a device's numbers must now be followed by `start_state`.
