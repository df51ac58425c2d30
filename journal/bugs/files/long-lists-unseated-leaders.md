# After a failover, long lists of files unseated one leader after another

**How it showed.** In the campaign's "failover with thousands of kept files", on crowded cores, each leader handed over after about 20 s,
since it "reached" two or four nodes fewer than a follower. Copies were not made again in time.

**Found by.** The fault campaign, in "failover with thousands of kept files".

**Cause.** A file keeper put its page of 1,000 names into every report until the leader had acknowledged it, and a busy node reports dozens of times a
second. Once the leader also checked the form of each name, it read those reports more slowly than they came. They queued, their echoes grew old, and the keeper
passed for silent, so that its list began again. Followers get two reports a second, and kept up.

**Fix.** An inventory of more than 64 names is sent once, and again only after a second without an answer (`protocol/node/file_keeper.py`).
That alone left queues of 13 s of short reports. So a coordinator now reads all that waits on a stream, and takes in only the newest report and the newest inventory (`runtime/net/peers.py`).

**Tests.** `test_a_long_inventory_is_not_repeated_in_every_report`, `test_an_inbox_that_has_fallen_behind_skips_to_the_newest_report_and_inventory`.

**Cost.** If such an inventory is lost, the leader learns of those files up to a second and a half later. Each report costs one more read of its socket.
