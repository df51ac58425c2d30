# A list left its start state on every machine

**Found by** an independent test of the core, by a model.

**How it showed.** Each machine that had computed for a list kept the whole start state and bra until the job was deleted (P11). A single circuit likewise left each range's shards.

**Cause.** They were brought under `input/`, and an input is never found dead.

**Fix.** A machine that does not keep the input gets it under `work/`, and a node opens whichever is there. To erase the inputs that the ledger does not name would be simpler,
but under a backup those may be a newer store's only copies. For that reason, what earlier releases have left stays until its job is deleted.

**Test.** `test_only_its_holders_keep_the_state_of_a_finished_job`, in `tests/simulation/files/test_start_states.py`.

**Cost.** If a repair makes such a machine a holder, it has the shard twice until the job ends.
