# A backup copied the dead store on a coordinator's former host

**Found** by an independent test of the operator's tools, by a model. A SQLite coordinator had moved. The nightly `store backup` on its former host went on succeeding, and its backup lacked every later job.

**Cause.** Any file at the store's path was taken for the store.

**Fixed.** The file is read only if a process has it open, or the cluster lies in one folder, or this is the coordinator's host and nothing listens at its port. Otherwise the coordinator is asked.
Always asking first would not do: releases before 0.3 have no such call, and a paused coordinator answers none.

**Tests:** `test_another_host_gets_the_serving_store_and_neither_a_dead_nor_a_blank_one` in `tests/cli/test_store.py`, and one for the stopped coordinator in `tests/launch/test_backups.py`.

**Cost.** Where a coordinator's address is not its host's own, as behind NAT, a backup of the stopped store needs `--name`, as a restore does.
