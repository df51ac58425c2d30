# A machine kept revocations only in its memory

**How it showed.** `test_one_disk_that_remembers_is_enough[keys]` failed once in a full run of 545cd245, and had passed in the runs before. After a store was put back, some machine had no file of revocations for 90 s. The revoked token was refused, but a second old store and the loss of the coordinator's own file would have brought them back (P89).

**Who found it.** The project's CI. With a pause of 2 s before the coordinator's first reading of its store, both cases of the test failed at the same line, and only the disk that had remembered had a file. That run of CI left no logs, so that it had this cause is inferred.

**Cause.** A node writes its lines only if the last swap has named the store that its folder belongs to. A coordinator swaps as soon as it hears a node, which may be before it has read its store, and then named none. The node's reports have the digest of the lines in its memory, so nobody saw a reason to swap again. A coordinator without a store could also undo what the leader had just named.

**Fix.** A coordinator remembers which id it has told to each life of a node, and swaps again when either changes. A swap without an id leaves the node's as it is (`runtime/revocations.py`).

| Option | Verdict |
|---|---|
| Swap only once the store has been read | A coordinator without a quorum would hear of no revocation, and a blank stand-in for the store would still name the wrong id |
| Report the digest of what is on the disk | A machine with a sick disk would be called ten times a second, and would never count as heard |
| Take the id from the leader's orders | Only a machine's file keeper gets it, and nothing would be written while nobody leads |

**Test.** The three tests of the store's id in `tests/runtime/test_revocations.py`, whose four cases fail on the old code. The test that showed it is unchanged, and now passes with the pause too.

**Cost.** In a cluster that has revoked anything, each coordinator makes one or two more swaps with each node after either starts. If it hears a node but cannot call it, its first term may wait the 3 s that it would for a silent one.
