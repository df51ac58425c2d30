# A large run that could not load on a full disk was called running

**Found by** an independent test of the core, by a model.

**Seen.** A run of 350 MB was resumed while one machine's disk was full. It was `running` at one gate for 17 to 53 s. Once it was also quarantined on all nodes, and others' tiny jobs stayed queued meanwhile.

**Cause.** A load is allowed a second for each 5 MB. Only a state below 5 MB left a disk that was known to be sick, as a larger one may have much loading to lose. And time in which another node was busy did not count at all.

**Fix.** A load of any size leaves a failing or hung disk once the attempt has [stood still](a-standstill-with-an-excuse-was-called-running.md) for 10 s. If the run needs that machine, it is paused with the node's name.

**Left.** A run that needs the machine's memory still cannot load there, which is a known issue of its own. It holds its nodes until the load times out, and if it is quarantined, other jobs wait for them. That case was not repeated. A fix would have the node read its shards from other machines straight into memory, with permits in its orders and room reserved for them. That has not been tried.

**Test.** `test_a_large_state_that_cannot_load_on_a_sick_disk_loads_elsewhere` in `tests/simulation/test_standstills.py`.

**Cost.** A disk that fails once during a long fetch may cost a restart of the load. No gate is lost that was saved.
