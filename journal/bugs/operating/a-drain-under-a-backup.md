# Under a backup, a drain let the newer store's runs be wiped

**How it showed.** A backup of the store was put back. Two machines were drained and wiped, one at a time, each with no warning. When the newer store was put back, a finished run had no files.
Under a blank store, a machine whose folder "belongs to another store" was drained at once.

**Found by.** A tester of the operator's tools.

**Cause.** A machine counted as drained once the ledger counted on no copy there. What the ledger does not know was neither moved nor counted.

**Fix.** The leader also looks at the folder (`protocol/cluster/draining.py`). The machine is not drained while the folder is foreign, or holds spared files, or runs that the store neither knows nor has deleted.
Nor is one that is out of reach, if the store has ever been found behind. `machine list` says why, and `drain --wait` ends with that as an error. Draining a coordinator's machine warns that its store stays there.

**Test.** `test_a_machine_with_runs_that_the_store_does_not_know_is_not_drained` in `tests/cli/test_operate.py`, and `tests/simulation/files/test_draining.py`.

**Cost.** `GET /machines` has a new field, `why_not_drained`. After a change of leader, a machine is called drained again only once it has listed its files.
Once a store has been put back, a drained machine that is switched off shows as `draining`.
A machine that is off is still called drained if nothing in reach shows that the store is behind.
