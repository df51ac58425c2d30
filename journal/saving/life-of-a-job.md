# A job is done with all that it was asked for, or says what it lacks

## The problem

More shots, more caps, another tolerance, `accept` and `cancel` each edit a job. Its controller, seal, command digest, order of rungs and stored program were kept beside that, and each edit had to remember each of them.
Four of the bugs in [extensions/](../bugs/extensions/) gave a wrong answer or lost confirmed shots in this way. Three more ended a climb without the rungs that it had finished.

## What follows from a job's spec

| Option | Verdict |
|---|---|
| Close the controller when `outline` or `added_shots` change | Not built. It mends one case, and leaves a running job deaf to new tuning |
| A version in the ledger, raised by every edit | Not built. Each edit would have to remember to raise it, and it is a new field of every stored run |
| **Compare the whole spec, less a named list of harmless fields** | Chosen. A new field counts until someone names it. It takes 2 µs, or 0.3 ms with 1,000 shards, where decoding that entry takes 1.1 ms |

Headers of programs are compared in the same way. Requests already were. The fields that earlier releases lack had to be named as harmless, or their jobs would be refused.
`lineage_of` stays a list of fields, since names on the disks depend on it. `compare` in `leader/repeats.py` compares whole inputs, and was left as it is.

Whether a run of batches has all its members used to be read off what it had given up. It is now worked out from what it has saved, and asserted when it ends.
The assembler counts the shots again. It warns and does not refuse, since what users have stored must open.

## A climb that meets the memory

`without_memory` gave a last word, and the leader added a note so that the policy would repeat it. That served one circuit. A list had no place for the note. In one process there was no note, so an evolution
asked for the outgrown rung again. Now a policy gives *the policy that goes on*, and the ledger keeps what makes that one. A list and an evolution wrap the answer of the climb inside them.

An evolution runs a twin of its finest rung with twice the step, and the twin's bonds are up to a tenth wider. If only the twin does not fit:

| Option | Verdict |
|---|---|
| End with the rungs, and call the step's error unknown | No value would have a bar. It is the last resort, if no twin fits |
| Go back one rung altogether | Sound, but the bar grows 3 to 8 times in the job below |
| **Keep the finest rung, and give the twin to the rung before** | Chosen |

The step's error hardly depends on the rung. For 12 spins of a Heisenberg chain in a field, up to the time 0.6, with one step for all tolerances:

| Bond of the finest rung | Its own twin gives | Bond of the rung before | That one's twin gives |
|---|---|---|---|
| 41 | 4.42e-6 | 36 | 4.42e-6 |
| 33 | 4.42e-6 | 28 | 4.41e-6 |
| 28 | 4.41e-6 | 20 | 4.36e-6 |
| 22 | 4.39e-6 | 19 | 5.23e-6 |
| 20 | 4.36e-6 | 11 | 9.49e-5 |

A coarse rung adds its own truncation to the change, so it errs on the safe side. That is one model, and the result's warning names the rung that was used.

## The test

`tests/simulation/test_lives.py` draws calls for shots, caps, tolerances, evolutions, lists and sweeps. Several share a commit, leaders crash between them, and rungs beyond a drawn bond outgrow the memory.
Each end is held against a new job in one process with the same memory. Lives of shots, climbs, evolutions, lists and sweeps fail on the code before this change, and 240 lives pass after it.

A first version found no fault with shots in the old code: its calls mostly came when the job was done or had no controller. It now waits for an attempt before most calls.
