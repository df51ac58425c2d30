# Transpiling for a noisy backend took the noise away

**This is fixed.**

**How it showed.** `transpile(circuit, Backend(noise_model=model))` turned a circuit of `cx` and `rz`, with noise on `cx`, into `crz` and `u1`. It read ⟨Z⟩ = 1.000 for Aer's 0.26, with no warning.
PennyLane always transpiles so, and gave 0.91 for 0.44.

**Found by.** An independent test of the clients and connectors.

**Cause.** The backend's target had every standard gate, whatever the model. Aer narrows its own to the model's `basis_gates`, and code that is written for Aer counts on that.

**Fix.** `Backend.target` follows the model that the backend has at that moment. A file or a dictionary has lost its basis. If it has errors on gates, `target` is refused, unless the user has added `"basis_gates"` to it.

**What failed.** Guessing that basis from the names in the errors. A gate whose error goes by its label was unfolded and lost its noise. And Aer's default `cx` is wrong for a device's model, while leaving it out is wrong for others.

**Test.** `test_under_a_noise_model_the_transpiler_makes_what_it_makes_for_aer` and the two tests after it, in `tests/primitives/test_backend.py`, and the end of `pennylane_user.py`.

**Cost.** Under a model, transpiled circuits have more gates, as for Aer. A file needs one more key before anything is transpiled for it. A model that is given only to `run` comes too late for the transpiler, as in Aer.
