# What the fuzzer and MQT Bench say of the readers

**Found by.** Nobody: this entry records checks, and no bug.

The targets of `tests/fuzz/meanings.py` take their answers from NumPy and the OpenQASM 3 specification.

| Target | Wrong in silence on b0c0a14, of 200 cases | Refused or crashed there | Failures after the fixes, of 10,000 cases |
|---|---|---|---|
| `states` | 8 | 0 | 0 |
| `unitaries` | 5 | 0 | 0 |
| `modified_texts` | 7 | 96 | 0 |
| `sliced_texts` | 35 | 29 | 0 |
| `typed_texts` | 12 | 76 | 0 |

The target `series` found 45 faults in 500 cases on b0c0a14. After the fixes it found none in 10,000, of which 3,611 were refused: transpiled, or unclear in other ways that it allows.

**MQT Bench 2.3.** We compiled 41 of its benchmarks at a small size, as algorithms and transpiled, and each as an object, as OpenQASM 2 and 3 and as QPY,
as far as Qiskit could write them. Of these 314 sources, none that b0c0a14 compiled is now refused, and both refuse the same 10.
The unitary ones on up to 13 qubits give the same states to 1e-8, apart from `graphstate`, which draws another graph each time.

**MQT Bench 2.4,** again with all the fixes together: 42 benchmarks gave 322 sources. None that b0c0a14 compiled is refused. Both refuse the same 10: six of `quantum_metropolis`, for its `while`,
and four adders and multipliers that Qiskit cannot read back from its own QPY. The 258 unitary ones on up to 13 qubits have the states of Qiskit's `Statevector`, to an overlap within 1e-13 of 1.
