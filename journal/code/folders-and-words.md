# A folder for each actor, and the field's words for ours

## The problem
The design was sound, but a stranger could not tell who does what, or what the words meant. The counts of words and mechanisms are from a little before commit 2e432d9, and the others from that commit:

- `protocol/` had 52 files side by side, for nodes, planners and the leader alike. `mps/` had 36, which included the readout and the results.
- About a hundred words were our own. A *conductor* asked *custody* for *errands*, and a *watch* passed *trouble* on to *blame*.
- 27 names each stood for more than one class, among them `Job`, `Plan`, `Machine` and `Verdict`.
- Several jobs had more than one mechanism: six estimates of the time left, and five types of result.

Sweeps and shots were to be built on top, and would have made each of these worse. So this came first.

## What was done
We chose the steps beforehand, so that the move and the renaming would be commits that change no behaviour. No other layout was built or measured.

| Step | Commits | Told in |
|---|---|---|
| The simulator draws every limit that splits work, so that short chains reach the code that is about to change | 71c36a4 | [simulator.md](../testing/simulator.md#small-limits) |
| Keep one mechanism for each thing | Most are before the move | [one-of-each.md](../sharing/one-of-each.md), [fewer-mechanisms.md](../readout/fewer-mechanisms.md), [one-result.md](../readout/one-result.md), [effects-as-data.md](../testing/effects-as-data.md), [run-state.md](../surviving/run-state.md) |
| Move files, with the tests and this journal | c59b023, 87f77c4 | Here |
| Rename | 301ba30 | Here |
| Rewrite each folder for a first reading | From there to 783a858 | Here |
| A job has members | 686ecde | [jobs-and-members.md](../sharing/jobs-and-members.md) |

**Folders.** `protocol/` has one for each actor: `node/`, `placement/`, `cluster/`, `run/` and `leader/`. All folders stand in one order, and
each imports only those below it. `make lint` holds them to that, with no exceptions. The types that client and service share went to
`schemas/`, so the client imports nothing of the server. Each `__init__.py` lists its folder's files.

**The move could have broken a promise in silence.** The fingerprint once hashed the folder `mps/`, and the readout's arithmetic has left that.
It now [hashes four folders](../gate/fingerprint.md), and a test checks that the reference imports no other arithmetic.

**Words.** Where the field has a word, we use it. A few of this journal's file names still have the old one.

| Was | Is | Was | Is |
|---|---|---|---|
| conductor | run controller | custody, errands; patrol | replication; scrubbing |
| watch, trouble | health, stall | want | transfer |
| blame, isolation | quarantine | keeper | file keeper |
| strike, spot | failure, place in the program | succession, standing | handover, reachability |
| mark | pending checkpoint | member (of an attempt), part | participant, share |
| segment | a node's sites | lane | walk |
| frame (of a site) | basis | seam | boundary |

*Horizon*, *rung*, *piece*, *pass*, *settled* and *retired* were to go too, but stayed, and are in [the glossary](../../docs/glossary.md).
What is stored keeps its old names, so that old stores still load: the ledger says `mark` and `members`, and the history says `isolated`.

## What it did to the size
Python only. A line of code is one that is not blank, a comment or a docstring.

| | Before (2e432d9) | After (783a858) | The aim |
|---|---|---|---|
| Lines of code in `src/` | 22,099 | 21,861 | 800 fewer: **missed,** by 562 |
| Statements in `src/` | 18,583 | 19,381 | |
| Lines of comments and docstrings there | 3,932 | 5,175 | |
| Files there | 190 | 226 | |
| Files of any kind in its largest folder | 52 | 16 | At most 16 |
| Names of more than one class | 27 | 0 | 0 |
| Lines of code in `benchmarks/` | 4,374 | 3,217 | A quarter fewer: met, with 26% |

| Where the lines of `src/` went | Change |
|---|---|
| One mechanism for each thing, until the move | +11 |
| The move | +15 |
| The renaming | +286 |
| Rewriting, and more merging | −732 |
| Jobs with members | +444 |
| Merging after that | −262 |

## After sweeps and shots
The table above leaves out batches of members, which were part of the same plan. With them **the aim of 21,299 lines is missed by 1,411,** after four passes to shorten the code.

| Lines of code in `src/` | Commit | Lines | Against 22,099 |
|---|---|---|---|
| Before batches of members | 0103c32 | 21,857 | −242 |
| With them | 49116e9 | 22,710 | **+611** |
| With the features that followed | 66cacf7 | 26,956 | +4,857 |

The last step is nearly all new features, which the aim did not cover. By the commits that brought them, dynamic circuits and their shots took about 2,000 lines,
sweeps 740, the order of the qubits 650, more of OpenQASM 3 270, the backend 190 and the light cone 130. Fixes and smaller commits are the rest.
`benchmarks/` has grown again too, to 3,639 lines, which is 17% fewer than at the start.

Those features were written side by side, and the rules had slipped. Six names each stood for two classes, one module had 572 lines, and `benchmarks/` had 17 files.
`tests/test_layout.py` now holds those rules, and checks that each folder lists its modules and that the architecture names only files that exist.

*Sweep* had come to mean three things. Users type it for parameters, so that meaning stays. A reading's is now a *traversal*, and a measurement's are its *staircases*.
Only the eigensolvers keep the word as their field has it, as in a sweep of Jacobi's method. Twenty-four small jobs of the new kinds had equal digests and values before and after.

Some words still have two meanings, told apart by their folder: a *point* of a reading or of a sweep, a *step* of a reading or of a program, a *batch* of members or of a reader's gate calls,
and a *worker*, which is a process for small members, and to the scheduler a node.

## What it did to behaviour and speed
Across the move and the renaming, 10,000 seeds of the simulator told the same stories, event for event. Whole jobs were then timed in turn at 2e432d9
and 0103c32, three times each, on 32 cores of an AMD EPYC. State digests were equal in every plain run, among them dense, blocked, warm and single-precision ones.

| Seconds | Before | After |
|---|---|---|
| `lab`, 1,500 × 600, cap 8 | 2.23, 2.31, 2.38 | 2.21, 2.36, 2.15 |
| the same on 8 nodes | 2.60, 2.69, 2.68 | 2.42, 2.78, 2.27 |
| `lab`, 512 × 200, cap 64 | 3.43, 3.56, 3.62 | 3.42, 3.73, 3.41 |
| the same with error bars | 5.46, 5.57, 5.28 | 5.08, 5.39, 5.10 |
| `lab`, 40 × 60, cap 256 | 4.47, 4.07, 4.02 | 3.97, 4.07, 3.90 |
| the same with error bars | 5.07, 5.03, 5.04 | 4.01, 4.28, 4.12 |
| `fsim`, 256 × 200, cap 64, a series | 1.93, 1.89, 1.99 | 1.79, 1.97, 1.84 |
| `steps`, 128 × 1,000, cap 64 | 2.21, 2.42, 2.18 | 2.28, 2.28, 2.22 |
| `hotspot`, 1,500 × 100, cap 256, on 32 nodes | 6.02, 5.86, 5.67 | **8.22, 6.75**, 5.66 |

Only the last row looks slower. Between the two commits the balancer's rule for [short runs](../balancing/short-runs.md) also changed.

## Read by a newcomer
A reader who had not seen the code began at the README of 783a858, read the architecture and the glossary, and then answered four questions.
The counts leave out those pages, and an `__init__.py` that only showed the way. It was one reader, who also judged which files had been needed.

| Question | Where the answer was | Files | More, to check it |
|---|---|---|---|
| What happens to a site at a cut? | `protocol/node/sites.py`, `protocol/layout.py` | 2 | 3 |
| Why can a checkpoint not be torn? | `protocol/run/checkpoints.py` | 1 | 5 |
| What does a new leader do first? | `protocol/leader/term.py`, `runtime/coordinator.py` | 2 | 5 |
| Where would one add a kind of reading? | `readout/__init__.py` | 1 | 5 |

The openings of the modules gave all four answers, and the code bore them out. But about fifty passages and words had to be read twice. Nearly all
were comments, and many had lost their subject: "Of the sites, for the pending checkpoint", or "One of 1 is useless". Some statements were wrong or incomplete:

- The architecture ran every gate on the owner of its left site, which holds only at a cut that stands still. It named a method that was gone, and two native modules of three.
- Two files each claimed to say what a new leader does first, and each had half of it.
- The leader was said to wait until the shards hold every site once. It waits for their number, and asserts the rest.
- The recipe for a new reading left out the checks of a request and the option, without which no researcher could ask for it. No page pointed to it.
- *Sweep*, *half*, *sector*, *draft* and *suspect layers* were not in the glossary.

These were mended, with no further line of code. No second newcomer has read the result.

## What we had not expected
- **One mechanism for each thing is hardly shorter.** We had counted on 800 lines, and until the move it had taken away none. The duplicates were short, and
  what replaced them needed types, signatures and imports. We had also expected jobs with members to be shorter than the ladder that they replaced.
- **Renaming is not free.** It added no statement, yet 286 lines: plain names are longer, so lines wrap.
- **Lines and statements went opposite ways.** There are 238 fewer lines but 798 more statements. Giving conditions a name adds statements, but we did not count how many.
- **The docs fell behind within the same work.** No test held the names in the architecture to the code. Now one checks its files, but not its classes.
