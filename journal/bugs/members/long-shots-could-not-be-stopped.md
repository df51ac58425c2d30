# Long shots kept their threads after their job was cancelled

**How it showed.** A job of shots that take minutes each was cancelled and deleted. Everybody else's runs stayed `running` at gate 0.
Suspending, draining and fair shares waited in the same way.

**Found by.** The outside review and the audit of b0c0a14.

**Cause.** A member was one task, which nothing could interrupt.

**Fix.** A member runs in turns of a second (`reference/members.py`). A turn ends after any gate, and gives the sites, the points and the means so far as
bytes. So threads go round the runs, and a node that must leave saves its batches and goes. When a share is closed, its workers are killed. Every node
now uses workers, also with one thread or a start state.

We did not make such a member an ordinary run. That would not do for a group of shots, a point that has yet to be compiled, a ladder, or more than 1,024 of them.

**Tests.** `test_an_endless_shot_shows_its_progress_is_saved_and_stops`, `test_turns_change_no_bit`, and `test_long_members_are_suspended_at_once_and_lose_nothing`.
In the simulator, turns end by chance.

**Cost.** A pause copies the state a few times. Turns are a second longer for each 25 MB of it. A node of one thread has a worker too: 0.4 s to start, and 60 MiB.
A reading is not paused, so a suspension waits for it, as that of an ordinary run does. Cancelling does not.
