# A kept state that fitted was left behind

**Found by** the project's own records, and then shown on the real programs.

**How it showed.** Both workers got 60 s of notice. A state of 21.8 MiB would have fitted in the coordinator's 27.3 MiB, but half of it stayed. They ended with code 0.

**Cause.** The coordinator kept a quarter of its room even from the last copies of checkpoints.

**Fix.** The last copies of kept states and of each run's newest checkpoint may use that room. The store has its own reserve or headroom. `bondchain node` ends with an error if its notice runs out, and names the folder to keep. It does not know which files were left.

**Test.** `test_the_newest_checkpoint_may_take_all_the_coordinators_room` in `tests/simulation/files/test_last_copies.py`, and `tests/system/test_supervisor.py`.

**Cost.** A coordinator's disk can be filled by a notice to all workers, and then takes no submissions until runs are deleted.
