# A run that waited through an upgrade kept a wrong program

**How it showed.** A series that had waited under 0.1 ended `done` with 0.729 for 0.846: an error of 0.1's compiler that had long been fixed. And a finished run of 0.1
that had stopped among its swaps lost its warning that a value may be another qubit's.

**Found by.** The outside review of b0c0a14.

**Cause.** The cluster keeps the program and not the circuit, and began any program that it could read.

**Fix.** A run's entry has the `COMPILER_EDITION` under which it was accepted. One of an earlier edition that has not begun stays in the ledger, gets no nodes, and says to submit it again.
That holds for every release so far. If its key is sent again and today's compiler gives the same program, it goes on. The warning is back.

**Tests.** `tests/release/test_upgrade.py`, which had asserted the wrong value, `test_jobs_of_every_kind.py`, and `tests/results/test_assembly.py`.

**Cost.** A field in the ledger. Waiting jobs must be submitted again after this upgrade, also those whose programs were right. They cannot be told from the others: a gate that
a slice dropped, or that was synthesised wrongly, leaves a sound program of another circuit, and a program does not say from what kind of source it came.

Repeating the very command of an earlier release, with its key or `--dir`, was refused with "repeat its command", since the program or a default had changed.
The refusal now names the earlier release, and how to read what it saved: `test_a_program_that_todays_compiler_does_not_bear_out_is_refused_and_keeps_what_it_has`.
