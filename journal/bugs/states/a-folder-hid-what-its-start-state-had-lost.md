# A folder hid what its start state had lost

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** A truncated state passed for an exact one with the same tensors. The fidelity was given as 1.000 for 0.681.

**Cause.** Only tensors and Schmidt values were compared.

**Fix.** So are the losses that each site carries.

**Test.** "has lost weight" in `tests/service/test_edited_jobs.py`.

**Cost.** None that we know of.
