# A frozen child of the leader stopped all climbs and results

**Found by.** A record of clients' calls under faults that was checked against the promises.

**How it showed.** One child that put a result together was stopped by a signal. A climb then did nothing for the 60 s that were watched, and calls for a finished result went unanswered.

**Cause.** The leader waited half an hour for a child, on the one thread of a queue that results and climbs shared.

**Fix.** The waiting thread looks at its child four times a second (`WorkshopChild` in `runtime/workshop.py`), also while it sends the request. A child is killed once it has been stopped for 2 s,
or has neither run nor waited for a core for 10 s, as in a frozen control group or a read that hangs. The work is then tried again. Looks are counted, and not seconds, so a pause of the whole host costs no child.
Climbs have [queues of their own](one-researchers-climbs-held-up-everybodys-results.md). In the same scene the climb now ends after 5 s.

**Cost.** None that was measured. A child whose single read takes over 10 s is killed, and begins again.

**Test.** `tests/runtime/test_workshop.py`, and the frozen judge in `tests/runtime/test_judging.py`.
