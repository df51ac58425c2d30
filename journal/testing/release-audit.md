# The audit of release 0.3

[Earlier audits](audits.md) never had every kind of fault at one commit. This one does. No seed was run twice.

The audit gained six kinds, which makes 163. Lenders hang, answer wrongly or are drained, and come to harm in dense gates or as the cluster fills. A drained machine is told to serve, and then called gone.
It also gained a job in mixed precision, and [some of its checks changed](fault-test-changes.md#the-last-audit).
The manual made five promises that the list lacked: P27c, P29d, P64d, P67a and P119b.

## The first pass

It had the 157 older kinds in six parts, and the new ones in seed 7402002, all with the `src/` of 7a6028b3. Three or four clusters shared six cores.
Four were too many: a leader got a sixth of a core, and a status took a second.

| Seed | Commit | Faults | Calls | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|---|
| 7401001 | 7a6028b3 | 27 | 14,616 | 252 | 202 | 63 | 414 / 24 | None |
| 7401002 | 7a6028b3 | 26 | 16,896 | 356 | 274 | 86 | 422 / 20 | P8, P37; a false alarm |
| 7401003 | 7a6028b3 | 26 | 14,787 | 303 | 234 | 79 | 421 / 22 | P53, P34 |
| 7401004 | 7a6028b3 | 26 | 14,514 | 322 | 250 | 76 | 309 / 21 | The witness died |
| 7401005 | 7a6028b3 | 26 | 12,239 | 267 | 204 | 71 | 407 / 29 | P45; a false alarm |
| 7401006 | 7a6028b3 | 26 | 12,880 | 304 | 242 | 79 | 408 / 22 | A false alarm |
| 7402002 | 8662315e | 7 | 9,537 | 136 | 89 | 25 | 137 / 4 | None |
| All 7 | | 164 | 95,469 | 1,940 | 1,495 | 479 | 2,518 / 142 | |

| Seed | What happened | Cause | What became of it |
|---|---|---|---|
| 7401003 | A sound start state was refused as damaged, while the leader's disk rotted | No upload was held against the bytes that had come. By hand, one flipped bit made `rx(3.25)` of `rx(1.25)`, and that circuit was confirmed. **So this could give a wrong answer** | Fixed: `tests/service/test_damaged_uploads.py`. The first fix checked states and series only before compiling, though they are read after it |
| 7401005, 7403003 | A node with no fault said that a task hung, and left. Its attempts were restarted | A deadlock among large shots. One thread gave up the node's only core inside a `cached_property`, and the thread that took it waited for that property's lock. The audit kept no stacks, but both nodes had such shots and one core | Fixed: `tests/mps/dynamic/test_shared_core.py`. So were the like waits for memory and in loans |
| 7401002 | Results had one copy for over 135 s after every machine was replaced | The leader was starved, and second copies also queued behind third ones. In the simulator, 138 files waited 13 s behind 558 third copies, and 3.5 s without them | Fixed: `tests/simulation/files/test_third_copies.py`. After the first fix, one stuck repair slowed all third copies to 45 a minute. That was fixed too |
| 7401002, 7401003 | A confirmation took 34 s for 30. A run was called running 4.6 s after its machine froze, for 3.5 | Most likely [the starved leader](../bugs/clients/a-starved-leader-answers-too-late.md). In the second case its handshakes had just timed out for 4 s | Open |
| 7401002 | No lender was met | The audit laid no traps on new machines | The audit was mended |
| 7401004 | 132 copies seemed to be missing | The witness died of a shard that rotted as it was read. So the later checkpoints of this seed were not checked | The audit was mended |
| 7401005, 7401006 | Damaged files of cancelled runs stayed | Every copy had been damaged, and P84 keeps those | The audit was mended |

## The second pass

It had all 163 kinds, with the `src/` of 4605e94c, and three or four cores for each cluster. The deadlock was not yet fixed.

| Seed | Commit | Faults | Calls | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|---|
| 7403001 | 3c559a48 | 28 | 18,072 | 432 | 343 | 103 | 572 / 86 | None |
| 7403002 | 3c559a48 | 27 | 13,339 | 359 | 283 | 94 | 423 / 65 | P4b and P32 |
| 7403003 | 3c559a48 | 27 | 20,281 | 534 | 407 | 134 | 589 / 31 | P45 |
| 7403004 | 3c559a48 | 27 | 19,646 | 512 | 378 | 117 | 604 / 79 | A false alarm |
| 7403005 | 3c559a48 | 27 | 19,112 | 436 | 336 | 109 | 624 / 72 | None |
| 7403006 | 3c559a48 | 27 | 19,431 | 477 | 353 | 121 | 611 / 41 | P35 |
| All 6 | | 163 | 109,881 | 2,750 | 2,100 | 678 | 3,423 / 374 | |

All 73 lies of `--doctor` were caught in the record of 7403001.

| Seed | What happened | What became of it |
|---|---|---|
| 7403002 | [A finished run was called failed for 7 s](../bugs/disks/a-rescued-file-was-given-up.md), while the machine that had rescued its circuit was cut off | Open. No byte was lost |
| 7403006 | A run's gates stood still for 16 s, while about ten runs shared the one thread that was left. A step of its reading had given way to the others, and got hardly any of the core back. Its share in `long_tasks` grew once, after about 9 s, which the check does not read | Neither the system nor the check was changed, so this can come back. The run ended right 10 s later |
| 7403004 | A restart for a frozen machine was held against the gentle fault before it | The check was wrong, and was mended |

**In neither pass did a result, state or checkpoint differ from the reference.**

## The last pass

Its first six seeds had all 163 kinds at 2ba59e60, after those fixes. They shared 14 cores. After that, `src/` changed in two rules of drains, so the last two seeds repeat the faults of drained disks and of `machine gone`.

| Seed | Commit | Faults | Calls | Runs | Results compared | States compared | Checkpoints loaded / compared | Breaches |
|---|---|---|---|---|---|---|---|---|
| 7404001 | 2ba59e60 | 27 | 12,538 | 332 | 264 | 86 | 407 / 17 | P33a |
| 7404002 | 2ba59e60 | 27 | 17,141 | 416 | 304 | 103 | 544 / 15 | A false alarm |
| 7404003 | 2ba59e60 | 27 | 15,423 | 365 | 284 | 85 | 449 / 15 | None |
| 7404004 | 2ba59e60 | 27 | 16,917 | 370 | 288 | 86 | 510 / 15 | None |
| 7404005 | 2ba59e60 | 27 | 14,183 | 348 | 266 | 90 | 479 / 34 | None |
| 7404006 | 2ba59e60 | 28 | 17,095 | 367 | 293 | 91 | 563 / 18 | P35 |
| 7405001 | 9ebea9ac | 6 | 4,207 | 119 | 96 | 27 | 226 / 6 | None |
| 7405002 | 9ebea9ac | 5 | 2,919 | 83 | 63 | 19 | 101 / 5 | None |
| All 8 | | 174 | 100,423 | 2,400 | 1,858 | 587 | 3,279 / 125 | |

**No result, state or checkpoint differed from the reference, nothing saved was lost, and no node hung.** Nothing was changed for these three breaches, and the first two have no test yet.

**In 7404006 a step of a reading got no work done for over 22 s, while its run was called running.** Seed 7403006 had the like, also on a node with one thread.
The likely cause is in `give_way` of `mps/kernel/pool.c`. A thread that gives its core to a newcomer is itself no newcomer, so nobody gives way to it. And a node's worker keeps its core for as long as it has further tasks.

**In 7404001 a leader that had just been cut off called a run `paused`, in a status that was marked stale.** The run went on, and another coordinator led less than a second later.
The old one heard neither the store nor a sign of orders. docs/api.md says that it then answers so, but P33a does not allow it.

**In 7404002 `lenders_cost_no_restart` blamed a restart that came after its run was done.** A later fault had destroyed every copy of a reading. The check takes such runs to meet no other fault, so this alarm can come back.

## Not checked

Lenders whose answers are only slightly wrong, or that hang for over 20 s; disks that are short of room without being full; and all that [the audit cannot see](../../tests/audit/README.md).
