# One researcher's climbs held up everybody's results

**Found by.** A test of the limits. A test of the numerics found the judging that spins.

**How it showed.** Beside eight jobs of 6 spins with a tolerance and 2,000 times, another user's small result took 117 s, for 2 s alone.
Two climbs whose search never ended stopped the whole cluster, also after they were cancelled.

**Cause.** Climbs with over 2 MiB of readings were judged in the one queue that built results, in order of arrival. Smaller ones were judged on the leader's two disk threads,
which also open every run's program, and a thread cannot be stopped. The size of the files was taken for the size of the work. A sweep's points were compiled on those threads too.

**Fix.** Every judging is done in a child (`runtime/judging.py`). Judgings, results and the compiling of points each have queues in which owners take turns, with places kept for owners who have nothing under way (`runtime/turns.py`).
At each tick, work whose job has ended, or for a result has been deleted, is stopped and its child killed. The other user's result now takes 2 s beside the eight jobs.

The leader asks again about a judging that has taken 30 s, then 60 s, and so on. That used to start a second one beside the first. Now the first answers the new question,
unless it has run for 20 s and others wait. It then begins again in its turn. So even eight owners whose judgings spin let a ninth through, and a long judging still ends.

**Options.** A fresh child for each judging would cost 0.35 s of imports at each rung, and would read and assemble all earlier rungs again. So up to two children are kept, which remember the last 16 small jobs, and one is started when a climb is submitted.
A server that forks them would spare the imports too, but is one more process that can die or freeze. It was not built.

**Cost.** Up to two idle children of 60 MB on a coordinator that has judged a climb. Up to four medium results are now built at once, and large climbs are judged beside a large result, so a coordinator may need more memory at its peak.
A child refuses to judge if another release has been installed under the running coordinator, as it might choose other caps. Climbs then wait until that is started again.

**Left.** Status does not say that a climb waits for its owner's other judgings. A read that hangs in a child ends that child, but does not count towards handing the lead over.

**Test.** `tests/runtime/test_judging.py` and `tests/runtime/test_turns.py`.
