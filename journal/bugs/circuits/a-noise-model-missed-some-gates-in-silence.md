# A noise model missed some gates in silence

**Fixed.** It was left over from [the fix for all gates](a-noise-model-missed-every-gate-in-silence.md), by a model.

**How it showed.** Under a model for `cz`, a circuit of `cz` and `rzz` left each `rzz` ideal and said nothing, as Aer does.

**Cause.** One noisy gate was enough to end the check, since models leave some gates ideal on purpose.

| Option | Verdict |
|---|---|
| Refuse | Noise on chosen gates is a sound use, and Aer's meaning |
| Warn of any gate without an error | Every device's model would warn for `rz`, and every model of two-qubit errors for `h` |
| Go by the model's `basis_gates` | Aer's JSON leaves them out |
| **Warn of a gate that the model does not name, if another of its width has had an error** | Chosen. The widths are one qubit, and several |

**Fix.** The header's `unused_noise` has the new value `partly`, so every interface warns. Gates with a label, and turns about Z, are meant to be ideal. No value changes.

**Left.** A model that names a gate only on other qubits is silent, as a device's is for a pair that it lacks.

**Test.** `test_a_gate_outside_the_basis_of_the_model_is_not_left_ideal_in_silence` in `tests/results/test_unused_noise.py`.
