# A key finds its job only if program and request are equal

## The problem

Release 0.3 tried to find every old job by its command. It [compared what two programs mean](new-arithmetic.md), carrying a one-qubit difference along each site, and dynamic programs step by step or by their actions.
It compiled a second time without weaving, sketched start states, and ran a ladder of 0.1 cap by cap. Status fetched an old result to judge its tolerance again.
That was 700 lines, and five open bugs were cases that it still missed. Every improvement of the compiler had to keep a switch that made the old program.

## Options

Counted on the 32 finished folders of four releases in `tests/release/data`.

| Rule | Found | Verdict |
|---|---|---|
| The same meaning | 30 | Each release adds a case. Release 0.3 has it |
| Equal digests and decoded requests, and equal bytes of states and of a sweep's shape | 21 | It lost two kinds of job of 0.3 itself. A start state is written afresh with today's fields, and a shape has notes |
| **Equal digests and decoded requests. A state goes by its digest, and a sweep by its points' programs** | 26 | Chosen. It misses the five of 0.1, whose digest is of another kind, and one whose request names no start state |

A refused job loses nothing: `result` reads it, and `--keep-program` lets it go on. That option now serves any unfinished job, since a later compiler may also make another program of a sound one.

## What was kept, and why

- A seed that the sender has drawn may differ. A folder draws it from its keys, which may be new.
- A start state's losses are compared too. No digest covers them, and a first version would have answered for a truncated state with the errors of an exact one.
- The same upload is the same circuit, even if a new leader's processor rounds its program otherwise. Without that, a call that is repeated in a failover could be refused.
- Status withholds a verdict that the result might not share. To give the ledger's would sometimes be wrong.

A client on another kind of processor, which compiles a large file itself, may now be refused for a last bit. The refusal names the run.
