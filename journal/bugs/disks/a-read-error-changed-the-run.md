# One read error on a start state changed the run

**How it showed.** One reading of an uploaded start state failed with EIO. The run was confirmed and ended with no warning. Seeded shots were off the reference by 0.25, and a unitary run by 1.6e-3.
The same happened under `bondchain run`. At other moments the leader's own read error got a sound submission refused as bad input, or `run` ended in a traceback.

**Found by.** An independent test of the core.

**Cause.** A start state is read three times: for its order and bases, for its digest, and to check it. The first two turned any failure into a default, and left the refusal to the third.
If the failure had passed by then, the draws had no digest, or the circuit was compiled for another start. A brief shortage of memory, a time-out or a crash of the child would have done the same.

**Fix.** `outline_of` and `digest_of` in `reference/state.py` raise, and so does `outline_state` in `circuit/sandbox/parent.py`. On a coordinator, a refusal that comes of EIO is reported as trouble with its disk.

**Tests.** `tests/reference/test_read_errors.py`.

**Cost.** If both the circuit and the state are unsound, the state may now be refused first.
