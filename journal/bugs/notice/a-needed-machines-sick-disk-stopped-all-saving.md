# The sick disk of a needed machine stopped a run's saving

**Found by** models, in a reading of the design and in an independent test of it.

**How it showed.** A run that needed the memory of a machine whose disk hung saved no checkpoint, and its readings waited. `suspend`, or a notice soon after the fault, rolled it back (P10, P66, P107).

**Cause.** Every new file had to reach its maker's disk before another machine could fetch it.

**Fix.** Such a node [serves its files from memory](../../surviving/saving-elsewhere.md).

**Test.** In `tests/simulation/test_sick_disks.py`: `test_a_run_keeps_a_machine_with_a_sick_disk_whose_memory_it_needs` and the three after it. The first used to demand a failed checkpoint and a pause, and `test_a_run_is_not_failed_if_the_sound_machines_prove_too_small` a shortage of memory. Both now demand that the run ends in its first attempt, with the disk still sick.

**Cost.** Each such file crosses the network twice, and is encoded four times.
