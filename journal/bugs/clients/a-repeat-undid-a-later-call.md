# The repeat of a call whose answer was lost undid a later call

**Found by.** A reading of the project's own records: [the fix for late tries](a-late-try-undid-a-later-call.md) had left it.

**How it showed.** `machine serve` was carried out, and its answer was lost. A second operator saw the machine serving, and revoked it.
The first command then tried again, and let the machine back in. Likewise a repeated `token revoke` took a newer token, and a repeated submission reset a priority.

**Cause.** Each try fetched a new ticket, so the leader took a repeat for a new call.

**Fix.** Each change that a caller makes is logged in its own commit, in a ring of 1,000 notes (`protocol/leader/call_log.py`). A ticket has the log's length, and a repeat
also brings the ticket of its first try. If another call has changed the same thing since, the repeat gets 409. A submission that has taken effect gets its id.

| Option | Verdict |
|---|---|
| Keep the first ticket for all tries | A new leader cannot judge it, and a change of leader is the usual reason for a lost answer. Each would fail every call under way |
| Remember only which calls were done, and confirm their repeats | A `serve` whose request was lost would still follow a revocation that began later |
| Order tickets by the term's number | A restored store repeats those numbers |
| Refuse every call that is overtaken | Two threads that change one run would get errors with no fault at all. So a first try that is known to have done nothing begins anew, unless it is about a machine |

**Tests.** `tests/service/test_late_tries.py`, with and without a new leader.

**Cost.** Two small keys more in the commit of a command, and about 40 kB in the store. An overtaken repeat is an error that its user must look into.
So is a repeat from more than 1,000 changes ago. A submission is let through then, as it may compile for minutes.

**What is left.** A request with no ticket that a proxy holds back has the same bytes as a new one, and arrives the same way. No leader can tell them apart.
To demand tickets would break every program that uses `curl` as the guide shows it.
