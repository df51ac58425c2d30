# A machine that was slow passed for one whose memory a run had not had

Nothing was lost, and no answer was wrong.

**How it showed.** On a crowded host, a run of 4,200 qubits kept running out of memory on two machines of 540 MiB. It restarted up to 23 times, and got no verdict in 210 s.
Its pause said "It may need the memory of m1", and advised `machine gone`, of a machine that had just computed it.

**Found by.** An attack on the fix for [a run that was moved onto one node](a-run-on-one-node-passed-for-one-on-all.md). It is older than that fix.
Another attack got the same advice for all five healthy machines, whose nodes a job's other heavy shots were using.

**Cause.** At most losses one of the two machines counted as slow. The scheduler grants no slow node, but a run keeps those that it has. The verdict went by the grant, so it asked for memory that the run had just had.

**Fix.** The nodes that a run keeps without a grant count as had (`protocol/run/controller.py`). The pause advises `machine gone` only of machines that cannot be given work (`protocol/run/quarantine.py`).

**Tests.** The two with "slow" in `tests/simulation/memory/test_full_nodes.py`. In one, a run that fits on both machines must still finish. On real processes the first case was then failed after 100 s, and the second finished without that advice.

**Cost.** None. An attempt that begins while a machine is slow still goes without it, and so proves nothing. The run then waits until that machine has not seemed slow for 30 s.
The pause still names the machines whose memory the run may need, also if they are only slow or busy.

**What stayed open.** An attack on this fix, at a load of 127 on five cores, saw two of three such runs get no verdict in 420 s, after 22 and 31 restarts. Small runs waited up to a minute at a time.
Most attempts began on one node, and by the code each of those also resets the count of futile attempts. There was no control on an idle host.
`test_a_run_that_is_too_large_is_failed_though_a_machine_seems_slow_whenever_it_begins` was expected to fail. One fix was left to try: grant slow nodes to a run that has asked for more memory.
That test also met one verdict after an attempt that was laid out on one node of the two that it could use. Whether that can fail a run that fits is not known.

**The ending.** That fix came with [the table](../../surviving/escalation.md): a run that has asked for more memory reserves slow nodes too, after the others (`protocol/placement/parties.py`). The test's run is failed after six attempts and 30 s.
The test now waits for that moment. It had looked only after 420 s, by when its researcher had submitted the run again.
