# The density method still lost a cat whose flag touched entangled qubits

**Fixed.** Found by a model, in a test of [the second fix](a-cat-was-lost-beside-another-observable.md).

**How it showed.** The flagged cat of 56 qubits gave 0 with an estimate of 1e-7 for -0.888, once one weak gate joined its flag to twelve kicked qubits.

**Cause.** The run without weights was void as soon as the cap cut it anywhere in the string's cone. A void run then counted as no objection.

| Option | Verdict |
|---|---|
| Cut small bonds by their rank, and not by weight | On paper only. With weights the coherence of 56 qubits has an amplitude of 1e-13, and that of 90 is below rounding |
| Let the cap cut the run without weights | Tried for the first fix. The trace of the wide part is lost, and values reached 1e72 |
| Only watch for a cut of the string that moves the mean by far more than its norm | It costs nothing, and sees the flag. But it gives no right value, and a mixed qubit in the observable can hide the effect |
| **Weights only on the sites at which the first run was wide** | Chosen, with the row above as one of its two triggers |

**Fix.** `density/rivals.py` runs such a string once more, both ways and in its own cone, at a cap of 32 or more. It does so if a cut had an outsized effect, or if the cap has spared the string and it spans enough narrow sites to have lost a condition.
A value that differs is taken if neither half the cap nor the lost trace explains a tenth of the gap. The estimate holds both values. If no second run works, the outsized effects are added to the estimate.

With twelve kicked neighbours, cats of 56 and 90 qubits are now right to 1e-13, at caps 16 and 8.

**Left.** The estimate of such a value is as wide as the gap. A cat that lies on wide sites only gets a wide estimate, and not even that if a mixed qubit in the observable hides the loss.

**Cost.** One or two more runs of such a string. Those cats took 6 and 12 s on a shared core.

**Test.** `test_that_cat_is_found_though_its_flag_has_an_entangled_neighbour` in `tests/density/test_method.py`.
