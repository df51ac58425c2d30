# A new leader took the members from a run that fitted only in a group

**How it showed.** A U(1) quench at bond 2,600 had run out once, and went on in a group of five nodes of 480 MiB. A second after its leader had restarted, it was moved to owners alone.
Its next large gate was refused, and it was rolled back.

**Found by.** A test of the rules for shortages.

**Cause.** That members help a run was known only to the leader that had seen the shortage.

**Fix,** in `protocol/placement/balancer.py`. A run that has run out keeps the members that it has, and the sizes of its gates are learnt again from it. So it also stays in groups if it must give up a node.

**Tests.** The two about a new leader in `tests/protocol/placement/test_spreading.py`.

**Cost.** None.

**Limits.** A new leader counts the tries with members from 0. If it comes between two attempts, the next one has no members, and may run out once more.
