# An extension changed the state under a submission

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** The first run was extended while `submit --after` compiled. Cap 3's series went on from cap 16's state, and jumped by 0.081. So it did after `result.ladder[-1]` of an extended run.

**Cause.** The submission named only the run. When the leader noticed the change, the client sent it again and got the new state.

**Fix.** It also carries the digest of the result's end, which the server compares. The job stores that, so a repeat still finds it.

**Test.** "last look", "no kind of job" and "not for the new state" in `tests/service/test_named_states.py`.

**Cost.** The leader also reads a run's last point before it first hands on its state.
