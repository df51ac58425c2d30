# The leader of a restored store did not hand over

**Found** by a model, in an independent test of [the fix before it](a-node-slept-through-an-undone-restore.md). No release had it.

**How it showed.** Three coordinators served a restored store, with one machine of three nodes. Five machines of one node each then started, cut off from the leader alone. They were still out of use after 50 s (P40a). With no restore, the lead was handed over in 6 s.

**Cause.** Only a leader knew which restore was its store's. A follower went by the machines, and one that has had no orders counts for no restore. So it took the restore for undone, and left out every node that obeyed the leader. It counted 5 nodes against the leader's 6, where it reached 11.

**Fix.** A follower reads the date of the restore from its copy of the ledger. Giving no say to machines without orders would have missed those that have slept through the restore.

**Test.** `test_a_follower_counts_the_terms_of_its_own_restored_store_however_few_have_obeyed_them` in `tests/runtime/test_coordinator.py`.

**Cost.** A follower of a restored store decodes one short note at each tick.
