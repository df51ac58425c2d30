# A second death stopped the store, though two of three ran

**How it showed.** One coordinator was killed and started again. As soon as it answered, another died for good. No submission was confirmed until that one returned (P36, P37).

**Found by.** The project's audit under faults, by a model. A script then repeated it on real processes.

**Cause.** A member that starts gives up its seat and its disk, and joins as a learner. Until it is promoted the store has two voters, and needs both.

**Fix.** Rule 6 in `runtime/store/etcd/start_rules.py`. Before a coordinator opens its API, its guard has the others commit an entry. All that its member ever confirmed lies before that *bound*, which is kept only in memory.
If exactly one coordinator is then missing, and a member that has run all along has a log that reaches every bound, that log lacks nothing: each confirmed write is on two disks.
The others stop and back it, it founds the store anew, and they join it as learners. So no suspect disk ever votes. A guard backs one member only, which settles a cut between the two voters.

| Option, judged on paper | Why not |
|---|---|
| Keep seat and disk, once the log has been held against the leader's | It does nothing for an empty disk, or for a member that was away for 30 s and so has no seat, as after most reboots. A fresh copy also mends damage that we cannot see |
| Let the last of two voters go on whenever the third is there | Both may do so in turn, if the third's disk is put back in between |
| Compare the age of the process with the time of the last quorum | Safety would rest on clocks |

**A wrong guess.** The first version wrote an empty entry. But the log of the one that died may list only itself and the founder as voters. With an old disk of the founder's, those two would later have restarted without the third, and lost its writes.
So the entry names the member, a learner repeats it every 2 s, and a restart waits for whoever is named in the last 1,000 entries of a log. Unseating a member or giving it up takes that back.

**Tests.** In `tests/runtime/store/etcd/test_member.py`, "while another joins" at each step of joining and "only paused" failed before. "old disk of the founder" is for the wrong guess. Three tests in `test_start_rules.py` try the rule.

In 39 rounds under steady writes, a member came back with its own, an empty or a garbled disk, and another was killed up to 1.2 s later. The store always went on, at worst after 26 s on crowded cores, and none of 9,629 confirmed writes was lost.

**Cost.** A coordinator's start waits up to 2 s for each other member that hangs. A voter that is only cut off for over 3 s while another joins must take a fresh copy.
If a coordinator dies for good while it joins, a restart of the others within 1,000 entries waits for it. Protocol: `EtcdReport.bound` and `backs`, and `LogState.returned`.

**What still waits.** A coordinator that starts when the other is already down: nobody can tell that from an old disk beside a laggard. Two that die at once while a third of five joins.
And a death in the very commit of the promotion, if the learner's log is then the longer.
The first two are two faults at once, for which no time is promised. The last breaks P36, and "while it promotes" in `test_start_rules.py` is expected to fail.

An independent test, by a model, found one more: an etcd that freezes while its guard answers. Nobody is missing then, so the rule does not apply. `tests/open_bugs/faults/frozen_etcd_stops_the_store_while_another_joins.py` shows it.
No fix was tried. The guard could end its silent etcd once all have reported, so that rule 2 applies. The same test found that [the founder confirmed writes alone](a-founder-confirmed-writes-alone.md).
