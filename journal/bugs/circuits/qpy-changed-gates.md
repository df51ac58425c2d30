# QPY gave back other gates

**How it showed.** An inverted `StatePreparation` ran uninverted, and a `QuadraticFormGate` without its coefficients. A round trip of about 70 library gates showed that
`MCXVChain` loses its options too.

**Found by.** The outside review of b0c0a14.

**Cause.** Qiskit builds a library gate again from its class and its `params` alone.

**Fix.** `readers/mending.py` finds their traces in the file's bytes, and refuses it.

**Test.** `tests/circuit/readers/test_mending.py`.

**Cost.** Some files that were right are refused: an `MCXVChain` with the default options, and an inverted `StatePreparation` under a plain `control()`.

**Lost before it reaches us.** `LieTrotter` does not write its `preserve_order=False`, so the file's terms run in another order than the circuit's.
We run what `qpy.load` gives (`test_a_file_that_has_lost_that_order_runs_as_qiskit_loads_it`), and docs/coming-from-aer-or-quimb.md says so. The test after it shows that the file has the very bytes of one with the default formula, whose state is another.
So whatever a reader does with those bytes is wrong for one of the two, and a refusal would take in the default `PauliEvolutionGate`. bondchain never writes QPY itself.
Nothing is left to try but a change in Qiskit. `SuzukiTrotter(order=1, preserve_order=False)` is the same formula and is saved whole, as a third test shows.

## A state by a large integer

**How it showed.** From QPY, `initialize(1 << 35)` on 40 qubits set qubits 0 to 31, and not qubit 35. As an object, `initialize(2**59 + 1)` lost its lowest bit. So did `prepare_state`.

**Found by.** An independent test of the fixes.

**Cause.** The loader of Qiskit 2.6.3 makes 2³² - 1 of any larger integer. And the gate keeps its integer as a complex number, which has 53 bits.

**Fix.** Both are refused, at any depth, and told to use a label.

**Test.** `test_a_state_by_an_integer_keeps_all_its_bits_or_is_refused` in `tests/circuit/readers/test_mending.py`.

**Cost.** A file that does mean 2³² - 1 on more than 32 qubits is refused too. So is any integer from 2⁵³ on with a Qiskit whose loader keeps it, such as 2.3.0, since the file does not show whether it has lost bits (`tests/circuit/readers/test_older_qiskit.py`).
