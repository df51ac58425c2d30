# Five brief shortages in a row still fail a healthy run

**It is open.**

**How it shows.** In five attempts in a row, none of which gains a layer, a task is refused memory. Each time the node then finds room enough, and no other program to blame.
The run is failed with `the bonds have outgrown the memory`. It keeps its checkpoints, and submitting it again resumes it.

**Cause.** A task that needs more than it declares leaves just the same record, and such a run must end. On Linux, another program's use of memory does not make an allocation fail.
So it takes a limit that comes and goes within a task, or a shortage that lasts through the node's wait of a second and ends just before it measures, five times over.

**What was considered.** A higher count only moves the line. Never failing on brief shortages would leave a run that is too large to try for ever, with other runs suspended for it.
A fix needs the size of the allocation that failed, which neither LAPACK nor most of Python reports.

**Test.** "many brief shortages" in `tests/simulation/memory/test_passing_shortages.py`, which is expected to fail.
