# The founder of a store confirmed writes alone

**How it showed.** One coordinator died while another joined, and the leader founded the store anew. The one that joined then died too, before it had its vote. The leader, now one of three, confirmed a submission and served its result.
Its member's disk was emptied and all three were started. They served without asking the operator, and said that there was no such run (P47, P48). That happened in two tries of two, and not when the one that joined stayed alive.

**Found by.** An independent test of [the fix for a second death](a-second-death-stopped-the-store.md), by a model, on real processes.

**Cause.** A store that is founded anew has one voter, and nobody may take the lease until it has more. But the lease that was held before was still in the store, and renewing it counted no voters.
The disks of the others still listed the earlier voters, so to them one lost disk was no loss. Reading on, we saw that two voters were also enough with five coordinators, which must bear the loss of two disks.

**Fix.** The entries that found the store anew begin with one that deletes the key `leader` (`runtime/store/etcd/log.py`). A new term needs most of the coordinators as voters.
Counting the voters at each renewal would not have stopped a commit that was already on its way.

**Tests.** In `tests/runtime/store/etcd/test_member.py`, "until another votes" and "only two of five". On real processes the lone founder now confirms nothing, and the cluster goes on once the others are back.

**Cost.** After a founding, runs and submissions wait until one other member has its copy, or two others of five.
