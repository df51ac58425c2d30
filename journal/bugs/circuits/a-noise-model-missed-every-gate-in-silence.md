# A noise model missed every gate in silence

**Fixed.** Found by a model, in a trial of research jobs.

**How it showed.** A circuit of `rzz` gates ran under a model for `cz`. It gave the noiseless value, with no error and no warning, as Aer does.

**Cause.** A gate that the model does not name has no noise, and nothing counted the gates that had some.

**Fix.** The reader notes in the program's header that no gate got an error, so every interface learns of it. `results/unused_noise.py` has the rule.

| Option | Verdict |
|---|---|
| Only warn | A job of hours would still give a value that nobody asked for |
| Refuse each circuit without a noisy gate | That refuses calibration circuits, an ideal reference in a list, and a last stage, which must be given the earlier stage's model |
| Refuse only if the model changes nothing at all | That misses the commonest case: a device's model and a circuit that was not transpiled, where the readout errors do act |
| Refuse a job if each of its circuits has gates on several qubits and no noisy gate, and otherwise warn | Chosen. Circuits that calibrate the readout have no such gates |

**Test.** `tests/results/test_unused_noise.py` crosses 16 models with 8 circuits against exact values, and tries each interface.

**Cost.** A circuit whose gates are all kept ideal by labels is refused by itself, and must be run without the errors of gates.
A model that reaches some gates and misses others is still silent, since devices' models leave `rz` ideal on purpose.
