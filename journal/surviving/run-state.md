# A run has one state, and one table says how it changes

## The problem
A run's state was spread over its phase in the store, whether it had a plan, a flag for suspending, and a test of the reports that three
places repeated. A reader of the controller had to work out which combinations can occur.

## Options
They were weighed by argument, and only the last was built.

| Option | Verdict |
|---|---|
| Put the whole state in the store | The end of loading would cost a commit, and a new leader learns it from the reports anyway |
| Work the state out afresh at each tick, and only draw a table | Nothing would hold the code to the table |
| Check every commit against the table, in the leader | A wrong table would then fail runs. A test does this with simulated commits instead |
| **The controller holds the state, and changes it only through the table** (`protocol/run/state.py`) | Chosen |

A pause is no state, since a run can stall in any of them and then goes on where it was. Nor is saving the final state: an attempt that
does so may have to load, compute and suspend like any other. One behaviour changed: an attempt that has loaded stays loaded, where a missing
report used to undo that.

## What could not be deleted
We took eleven special cases out of the leader at once, to see which of them the scripted tests miss. Four tests failed: of a partition
between two machines, of loading through a full disk, and two of a slow disk. The other cases keep slow disks and stuck repairs from
starving a run, or are promised in [operating.md](../../docs/operating.md). So all stayed, though some have no scripted test: the extra time for
copies while writes are slow, the turns of stuck repairs, and the limit on tries with retained values.
