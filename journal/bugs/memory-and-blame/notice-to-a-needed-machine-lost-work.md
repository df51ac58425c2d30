# Notice to a machine whose memory was needed cost all unsaved work

**Found by** an independent test of long runs under faults, by a model. The machine left after 3 s of its 60 s, and the run went back from gate 10,148 to 0.

**Cause.** A run was suspended only if no worker was left. Otherwise its sites were moved, also to nodes that could not hold them.

**Fix.** The run is suspended to a checkpoint, for a drain too. If it cannot fit without the machine, it then waits five minutes for the reboot. A run that fits the others for now, but not at its cap, is saved as soon as the machine has handed over.

**What failed on the way.** The first suspension took 36 s. The small node had few sites, and had run on to layer 80 while the rest stood at 27. Its old values had been dropped as the bonds grew, so the checkpoint had to be at layer 80.
A run that cannot spare its largest machine now lets sites run ahead by only 10 s of work at the cap, or eight layers.

**Cost.** Such a run hides hot spots less well. One whose layers take longer than the notice still goes back to its last checkpoint.

**Tests.** `test_a_run_is_saved_before_a_machine_leaves_whose_memory_it_needs` and the next two, in `tests/simulation/test_sick_disks.py`.

## The fix lost work if a disk was sick

**Found by** an independent test of this fix, by a model. Stopping or draining the machine whose disk had failed sent a run from gate 2,041 to 0.

**Cause.** The run was suspended to a checkpoint that the sick disk could never take.

**Fix.** If a disk of the run's machines is sick, and the bare sites fit those that stay, they are moved there, and a checkpoint is due at once.

**Cost.** A hang is known only after 12 s, which come out of the notice. A reading that reaches that disk meanwhile still costs the attempt.

**Test.** `test_a_leaver_hands_its_sites_over_if_a_sick_disk_rules_out_a_checkpoint`.
