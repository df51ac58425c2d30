# A state's layout was not always compared with the circuit's

**Fixed.** Found by an independent test of the clients, by a model.

**How it showed.** A stage of only measurements, after a transpiled one, counted `001` for `100`. A `Sampler` did the same from a transpiled run's state, if the next circuit had the trivial layout or the device had a spare qubit.

**Cause.** Stages and primitives each had a comparison, and each had shortcuts around it. `Past` took a circuit without gates for an empty one. The launcher returned early for a trivial layout, and for a state that was wider than the layout.

Looking for the same mistake showed a third shortcut. A final layout that moved no qubit was not recorded. So a state on a wider device passed for one that covers the spare qubits. And a stage whose removed swap brought the qubits home passed the old layout on.

**Fix.** `results/layouts.py` has the one comparison. A final layout is recorded unless the circuit is as good as not transpiled. A primitive moves a state from its layout to the circuit's, as it does a plain one.

Moving was not chosen in two cases, where it would turn a right answer into a wrong one:

- A circuit with the trivial layout. Qiskit gives that also to a laid-out circuit that is transpiled again, which is in the device's numbers.
- A stage of plain measurements. A transpiled circuit that went through OpenQASM looks just the same.

Both are refused. A primitive's circuit with no layout still takes the state as it is, since that is how such a state is read with `apply_layout`. It now warns.

**Test.** `tests/primitives/test_layouts.py` and `tests/frontend/test_seams.py`. One check there expected a refusal where the state is now moved, and expects the right counts.

**Cost.** Those two refusals also meet circuits that were meant in the device's numbers. They need `bondchain.run(start_state=...)`. A primitive that starts from a run on a cluster fetches that run's result once, to learn its layout.
