# A last reset shifted every point of a series

**How it showed.** Steps began with a reset, and one more reset ended the circuit. Each point lay behind the next step's reset: Z0 read 1.0 for 0.32.

**Found by.** The project's own records.

**Cause.** The first reset is left out, as its qubit is still in |0>. So only the circuit's end seemed to have one, and that decided.

**Fix.** The reader notes where each skipped reset stood. With those back in their places, the opening is compared with the gates between two steps. If both readings then fit, the series is refused. To know only which qubits were reset would not do: it would refuse every file with `reset q;` at its top whose steps end with a reset.

**Test.** `test_a_reset_that_both_ends_of_the_circuit_have_could_be_in_either_step`, in `tests/circuit/test_steps.py`. The next test has the circuits that must still run.

**Cost.** Steps that end with a reset are refused too, if that very reset stands just before the first step, since those are the same gates. A run that reads no series keeps its barriers, and so its seeded shots.

**Left as it is.** If steps begin with a measurement, and a final one ends the circuit, each point lies before the measurement, as the last does.
