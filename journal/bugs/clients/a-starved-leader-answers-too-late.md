# A starved leader answers a crowd too late

**Open.** Nothing is lost, and no answer is wrong. It is what was left of [a crowd that starved itself](../../sharing/crowds.md).

**How it shows.** `python -m tests.faults.campaign --seed 82000 --clusters 1 --faults 14 --profile old` can fail on two or three cores of a crowded host, and so has seed 4313 ([the runs](../../testing/audits.md#the-campaigns-profiles)).
Twenty callers ask for a few hundred statuses, allow 0.6 s to connect and 1 s for the answer, and get almost none in 120 s. Runs also stood still for up to 45 s after a fault, where 30 s are promised.

**Found by.** The fault campaign.

**Cause.** The leader gets 0.13 to 0.2 of a core, since the kernel shares the cores among sessions, and the nodes' `nice` counts only within one. Then:

- The API's thread gets a quarter of that. It needs the interpreter back after every system call, and the main thread, the store's calls and the reading of results all want it too.
- A tick of 20 ms takes 0.3 to 0.5 s. Ticks hold the lock for 45% of the time, and a status needs that lock.
- A caller that times out hangs up, and its next try needs a handshake. Most failed tries end in the handshake, so the crowd keeps itself going.

Callers that have hung up before their handshake already cost nothing, and no single piece of work is to blame. In one failed campaign even the followers, which only answer 503, took 0.6 to 0.9 s over it.
In a profile of a leader in this state, ticks had 29% of the interpreter, reports 25% (their bounds 8%), the store's calls 21% and the API's thread 11%.
The runs that stood still were not looked into, beyond seeing that the leader then ticks about once a second.

**b0c0a14 has it too, but later versions probably meet it sooner.** Under the crowd below, b0c0a14 answered a median of 0.9 statuses a second in 22 spans, and 791360fa 1.9 in 20, on a host that was somewhat less crowded.
But b0c0a14 passed its own campaign with this seed, and its leader [needs less CPU](../../testing/cost-of-the-fixes.md#the-leader).

**What was tried.** One cluster on two crowded cores, with 700 kept runs, the campaign's load and no fault. Twenty such callers asked for spans of 5 s, and the changes took turns in a random order.

| Change | Spans | Statuses a second, median | Least | Most |
|---|---|---|---|---|
| None | 9 | 1.5 | 0 | 24 |
| The interpreter changes threads after 0.5 ms, not 5 | 6 | 1.2 | 0.8 | 19 |
| All of a coordinator's threads on one core | 6 | 1.1 | 0 | 10 |
| Ticks take a quarter of the time, not half, and the main thread sleeps after each | 6 | 3.0 | 0 | 13 |
| *Afterwards:* none | 11 | 5.3 | 0 | 33 |
| The shorter turns and the fewer ticks together, and reports every 0.4 s, not 0.08 s | 10 | 29 | 0.8 | 57 |

None was kept. Only the last helped, and it still fell below two statuses a second in three spans. It also halves the decisions of a busy leader, while runs already wait too long for them.

**Test.** `tests/service/http/test_busy_leader.py` shows that a refusal, and the status of a job that is being watched, do not wait for a tick. That of any other job does, which is one of the causes above, and its test is expected to fail.
`python -m benchmarks.cluster.starved_leader` counts the unanswered calls.
That was once the test, but it passed or failed with the host's load, so it could not be strict. It is a model: one busy thread stands for the leader's other work, and signals take its CPU away. It does not show the runs that stand still.
The shorter turns improve it on a quiet host although they do not help a real cluster, so try any fix on the campaign too.

**What release 0.3 changes.** It [keeps the three changes of the last row](../../sharing/the-leaders-work.md), in forms that follow the load. Slow ticks no longer stop the clock, which is the likely cause of the 45 s.
Followers compile, and the status of a watched job comes from a snapshot. The model still left 39 of 60 calls unanswered on a crowded host, and [seed 82000 still fails on two cores](../../testing/release-campaign.md#the-failures), so the bug stays open.
[Seeds 77100 and 77101](../../testing/release-campaign.md#seeds-77100-and-77101-after-the-later-fixes) failed in the same way.

**One piece of work was to blame after all,** in [the soak](../../testing/soak.md#the-two-hours-failed-after-one). A list of runs made the statuses of 1,000 ended jobs anew each time, on a thread that never waits, and the leader was inside such calls for over half of the time.
It now remembers them by their packed entries. With 1,500 kept runs, once each on two busy cores, a repeated list took 0.025 s in place of 0.44.
With a quarter of a core and two callers who keep listing, a newcomer's handshake and status took 0.23 s in place of 0.47, at the median. Neither version left one unanswered, so that trial does not repeat the failure, and the bug stays open.

**Handshakes and HTTP now have [a process of their own](../../sharing/the-front.md),** and a backlog of reports no longer stops the ticks. A status that nobody has been watching still waits for a tick, so the bug stays open.
