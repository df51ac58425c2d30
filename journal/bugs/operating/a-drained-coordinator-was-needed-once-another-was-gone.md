# A drained coordinator was needed, since another was gone

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** One of three coordinators lost its disk, and was declared gone. A second was drained, said `DRAINED`, and was wiped. The store then stayed down until `store accept-loss`, which revokes every token (P66).

**Cause.** [The count of members that may be wiped](most-of-etcds-disks-said-drained.md) had only drained disks in it.

**Fix.** A member that is written off counts too, so the file is withheld, or removed if it is there already. A member that is only out of sight may have lost its disk as well, so the file is not written while that would matter.
For the first grace period such a drain just waits. After that it says `it holds the cluster's store`. It ends by itself once the member is back.

| Option | Why not |
|---|---|
| Count only what the operator has declared | A dead coordinator is usually replaced under its name, with no `machine gone` |
| Also remove the file while a member is out of sight | Each reboot of another coordinator would take the file away and bring it back |
| Ask etcd which members vote | The leader's decisions know nothing of the store's members, and passing that in was too large a change before the release |

**Test.** Three tests at the end of `tests/simulation/files/test_draining_the_store.py`, whose five cases failed before. The finder's script passes on real processes.

**Cost.** Of three coordinators, none is drained while another is down. A member whose [own file keeper](a-dead-coordinator-beside-a-node-counted-as-sound.md) answers counts as sound even if its etcd has yet to catch up, so the operator must still look at `store status` before wiping one.
