# The Sampler and the Backend laid out shots by the caller's circuit

**How it showed.** Adding a register while the job ran copied one bit into all, or raised `ValueError`.

**Found by.** The outside review of b0c0a14.

**Cause.** The job ran a copy, but its result was shaped by the original.

**Fix.** Each pub gets its own copy at once, with the blocks of its control flow, and nothing looks at the original again.

**Test.** `tests/primitives/test_primitives.py`.

**Cost.** None.

## Parts of gates, and the noise model

**How it showed.** `H.coeffs[0] = 4` after `Estimator.run` changed that job's value, to -0.416 for 0.878. And errors that were added to a noise model after a `Sampler` or an `Estimator` was made were missing from its later jobs.

**Found by.** An independent test of the clients and connectors.

**Cause.** Qiskit's copy of a gate shares an evolution's operator and formula, an empty definition, and the blocks of control flow in a definition. The primitives read their model only once, though the `Backend` reads it at each run.

**Fix.** `snapshot` in `primitives/jobs.py` copies those parts too, at any depth. Each `run` reads the model again, unless it is a file. An attribute of a user's own class of gate is still copied only as that class copies it.

**Test.** `test_the_caller_cannot_change_an_operator_or_a_definition_in_a_job`, and `test_errors_that_are_added_to_a_model_later_count_in_later_jobs` in `tests/frontend/test_noise_models.py`.

**Cost.** A copy of each operator for each pub, and the model's conversion to JSON for each job.
