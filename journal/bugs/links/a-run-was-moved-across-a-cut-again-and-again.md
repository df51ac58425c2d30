# A large run was moved across a cut again and again

Nothing was lost, and no answer was wrong.

**How it showed.** The workers were cut off from each other. A run of 256 qubits at bond 256 restarted on one machine, and computed well there. Then its state was moved to another,
never arrived, and the run was rolled back after 44 s. That happened again. The leader needed 113 s to see that the workers were apart, and the campaign gave up after 120 s.

**Found by.** The fault campaign, profile `large`, seed 0.

**Cause.** The workers count as apart once the leader knows of broken links that have no machine in common.
- A broken link was forgotten after 4 grace periods, but a machine is avoided for 6 or more. With few runs, the links were found 5 to 8 grace periods apart.
- A sender excuses the silence of large sites for longer than the leader waits for an idle attempt. So a large move that never arrived did not count as a broken link at all.

**Fix.** A broken link is remembered for 12 grace periods (`protocol/cluster/broken_links.py`). An idle attempt that is given up reports each link on which something has not arrived (`protocol/run/health.py`).
Such a link is remembered for longer still, by four times the wait, since the next takes at least as long to find.

**Tests.** "so large that their silence is excused" in `tests/simulation/test_stalls.py`, and the two with "remembered" in `tests/protocol/cluster/test_broken_links.py`.

**Cost.** Two unrelated broken links can pass for workers that are apart if they come within 12 grace periods, where it was 4. Runs then keep to one machine each, until a second copy arrives between two of the machines concerned,
or for 12 grace periods. A large state that is sent across a cut before the leader knows of it still costs its run a wait and a rollback.

**Since.** With the fix, that line of the campaign was run twice, and its wait ran out in neither. One of the two failed for [another bug](a-large-load-hides-a-stall.md).

**Two unrelated links.** An attack on the fix showed that it costs more than the above. One link broke and healed, and 20 s later one worker was cut off, with a grace period of 4 s. The workers then counted as apart,
so nobody was avoided, and a run that needs several machines was restarted on the cut-off one for 99 s, and with rare checkpoints for all 150 s of the cut. Before the fix it took 15 to 18 s.
The flaw is older, but the fix has made its window three times as wide. We kept the fix, since both bugs only cost time, and the first had failed a fault test.
`test_a_link_that_has_healed_does_not_make_the_next_broken_one_part_the_workers` in `tests/simulation/test_stalls.py` failed until two further fixes.
A link is now forgotten once sites or a copy cross it again. And if an attempt that began while the workers were apart still meets a broken link, its suspect is avoided anyway.
The test of that showed that the two ends of the chain's last link tied as suspects, so the one with no working link is now chosen.

**Only two workers** needed [a further fix](two-workers-never-counted-as-apart.md).

**What was no bug.** A machine that is cut off is avoided only for a while, and is then given sites again. If it is still cut off, the run is rolled back to its newest checkpoint once more.
On real processes, with a grace period of 4 s, that came twice in a cut of 130 s, and checkpoints went on in between. Mending the link cost no rollback.
Only speed suffers, and P39 is about faults that end within the grace period. Each such rollback doubles the time for which the machine is avoided, until a checkpoint is saved. To end them, drain the machine.
