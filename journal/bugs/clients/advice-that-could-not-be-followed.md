# Advice that could not be followed

**Fixed.** Found by a model, in a trial of research jobs.

**How it showed.** A truncated noisy run was told that "error bars say how close", and was then refused them. A projector was told to have more digits. A purified chain of qubits from TeNPy was told to have two states on each site.

**Cause.** Each message served two causes.

**Fix.** Each cause has its own advice. A stored warning of truncation is now known by its opening words, so that an earlier release's is not told twice.

**Test.** `tests/frontend/test_advice.py`, and the refusals in `tests/frontend/test_state.py`.
