# A noise model from a file lost the relaxation during a delay

**How it showed.** After a millisecond's `delay` under a backend's model, P(1) was 0.997 for 0.008.

**Found by.** The outside review of b0c0a14.

**Cause.** Aer keeps that relaxation as code, and its JSON has no trace of it. Only the Python object was looked at.

**Fix.** A model that is only data is taken for a backend's if it has relaxation on named qubits, and a `delay` is then refused, as
documented. `"has_noise_passes": false` in the JSON says that it is not.

**Test.** `tests/frontend/test_noise_models.py`.

**Cost.** A hand-made model with such errors needs that key if the circuit has delays. A pass that somebody adds by hand to another model is
still not in its JSON.
