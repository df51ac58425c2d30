# A ladder's status had the numbers of its first rung

**How it showed.** A coordinator that did not lead gave a finished ladder a `max_bond` of 64, with the largest bond (16) and the truncation error (0.0023, for 2.9e-08) of its first rung.
So did a leader that was deposed during the call. Results were right.

**Found by.** A check of clients' records against every promise.

**Cause.** A run without nodes gets these numbers from its last saved frame. Which run stands for the job was looked up a second time, which only a leader could do. Others fell back on the job's id, which is that of its first rung.
The same code had two more faults, each of which gave an error of 0 and a bond of 1. A store that did not answer passed for a run with no frame. And no frame was read while any other rung had nodes.

**Fix.** The status comes with the id of its main run, from the same ledger, whenever that run has left its nodes. If the frame cannot be read the answer is 503, and the client asks another coordinator.

**Test.** `tests/service/http/test_resting_runs.py`.

**Cost.** A coordinator whose store does not answer gives no status of such a run.

**A member that lags.** An attack on the fix cut the leader's own member of etcd off from the others. The leader then gave a finished run an error of 0 and a bond of 1, for 4.9 and 8:
the frame is read without a quorum, and that member had none. Now the run's entry is read along with its frame. If it does not show that the attempt has ended, the frame is read again with a quorum.
So a status costs one more key, and a second read only while the member lags behind that very run. If there is no quorum then either, the answer is 503. A follower's `stale` status
takes the ledger and the frame from the same member as a rule, and so needs none. A run that is deleted during the call gives 404. The tests are in the same file.
