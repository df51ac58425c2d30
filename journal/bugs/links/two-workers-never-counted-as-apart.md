# Two workers never counted as apart

**Found by** a model, while it attacked [an earlier fix](a-run-was-moved-across-a-cut-again-and-again.md).

**How it showed.** The link between a cluster's only two workers was broken. A large run restarted on one of them, was moved across that link again, and was rolled back again (P32c).

**Cause.** Workers counted as apart only if no one machine explained all broken links, and either end explains a single link.

**Fix.** They also count as apart while only two machines can work, and their link is known to be broken. That ends once sites or a copy cross it, or a third worker joins. And since [large sites now ask for room first](../shortages/arriving-sites-overfilled-a-node.md), the size of a move no longer excuses the silence of a link that was broken before it began.

**Not chosen.** Setting the usual mark, which lasts for 12 grace periods. A short break would then keep new runs on one machine long after it had healed.

**Test.** `test_large_sites_are_not_moved_across_links_that_are_known_to_be_broken` with two workers, and the test after it, in `tests/simulation/test_stalls.py`.

**Cost.** After such a link is mended, runs keep to one machine until a copy crosses it, or for 12 grace periods. A machine used to be avoided for 6.

**Left.** The first move across a link that nobody knows to be broken still costs a rollback. A state that fits no one machine stalls while the workers are apart, for which that file has an expected failure. Its sites would have to be relayed by a third machine, which was not tried: nodes take a packet only from the holder of its sender's certificate.
