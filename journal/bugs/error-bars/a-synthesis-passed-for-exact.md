# A definition that was near its gate passed for exact

**How it showed.** A state with an amplitude of 9e-11, prepared after other gates, read 0 ± 1e-12 for a true 1.8e-10.

**Found by.** A lead from reading the compiler, by a model.

**Cause.** Qiskit's synthesis is kept if it is within 1e-10 on a probe state, and nothing counted what was left.
The same held for a user's wide gate with both a matrix and a definition, which is kept within 1e-6.

**Fix.** Those checks note the distance (`circuit/readers/gates/deviations.py`). It is divided by the probe's least amplitude, as all of it may lie in that column.
A converted gate carries its deviation and adds it at each call, so blocks, loops and powers count in full. The sum is the header's `synthesis_error`, a part of `compiler_error`.
Distances below 1e-13 are rounding, and leave the program's bytes as they were. No gate and no digest changes.

**What we did not take.** A tighter limit would put our own synthesis in place of Qiskit's, and that is another gate on qubits that are not in |0>.
A fixed allowance for each gate would widen the bars of every circuit with a wide gate.

**Test.** `tests/results/test_evidence.py`.

**Cost.** The count is a worst case. It is wider still for a circuit that is read more than once, as a dynamic one is.
A wide gate whose matrix has only eight digits, beside an exact definition, now widens bars at each call. Programs that were compiled earlier lack the count.
