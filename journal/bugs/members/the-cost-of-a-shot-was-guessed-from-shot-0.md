# The time and the memory of a shot were guessed from shot 0

**How it showed.** A later shot took a rare branch with far larger bonds. It took three times the memory that its node may use, or was tried for ever with the
machine blamed, or was taken for a hang, which rolled a colleague back. A cap that was never reached failed shots that fit, and overflowed in a list.

**Found by.** The outside review and the audit of b0c0a14.

**Cause.** The guess was what a task declared, what its failure was judged by, and what its time was held against. Workers had no limit.

**Fix.** The guess now decides only how members are grouped, and what a first turn is given.
- A worker looks at its real memory between steps, and has a limit on its address space behind that. A turn that overruns is taken again with twice as much, or with
  all that the node has left. If other paused members are in the way, they begin again later, one at a time. Only then does the node report a failure, with the real need.
- A worker tells its node that it gets on. A task is stuck only if no step ends for long, by the measure of the bonds that it really has.
- A point of a sweep that is far heavier than the typical one is run, and no longer refused.

**Tests.** `test_a_shot_that_outgrows_its_guess_gets_more_memory`, `test_a_shot_that_fits_nowhere_fails_its_job`, `test_a_cap_that_is_never_reached_does_no_harm`,
and `test_a_point_that_is_far_larger_than_the_typical_one_is_run_all_the_same`.

**Cost.** Each doubling loses up to one turn, and starts a new worker. Pausing needs copies of the state, so a small member needs more memory than the same circuit
as an ordinary run, and it is not spread over machines. A single step can pass its limit by 256 MiB. The node of the first case now peaks at 350 of its 403 MiB.

**A worker that ran out of memory passed for a crash or a bug,** so a job that fits nowhere was now and then tried many times, and blamed for the wrong thing. There were three ways:
`msgpack.encode` of msgspec 0.23 dies of SIGSEGV if its output cannot grow. A `BytesIO` that cannot grow closes itself, so `np.savez` raises `ValueError`.
And a `MemoryError` while an order came in or a reply went out ended the worker with code 1. All three now count as an overrun (`system/shortage.py`), and the first two also on a node.
`test_a_worker_at_any_limit_says_that_it_lacks_memory` goes through the limits one by one. It costs one more copy of a paused member's bytes.

**A member that had hardly begun could cost another all its work,** as the one that was refused its memory was the one that went on. Now the furthest goes on, and the others begin again
(`test_of_members_that_are_in_each_others_way_the_furthest_keeps_its_work`).

**Pausing was not counted,** so a node that may use 395 MiB was seen at 554. A worker now makes sure of the room for its copies first, and frees its own before it replies
(`test_the_copies_that_pausing_takes_count_against_a_turns_memory`). The same case then peaked at 374 and 381 MiB. A large member must be granted more for that.
