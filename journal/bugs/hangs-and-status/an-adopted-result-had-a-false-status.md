# A run that adopted its result had a false status

**How it showed.** After a coordinator's restart or a restore, a run was `done` with truncation error 0, fidelity 1 and bond 1. Its result had an error of 21.89.

**Found by.** Independent tests of the core and of the operator's tools, by models.

**Cause.** Status took the timeline's last frame for that of the end. A run that finds its final point on the disks gets no such frame.

**Fix.** A frame is the last only if it has all the run's gates. Otherwise status and timeline read the final point, as the result does (`service/endings.py`), and status says that the numbers are unknown while it is out of reach. Writing a frame on adoption would have missed points that are taken back, and the runs that are stored already.

**Test.** `test_a_run_that_finds_its_final_point_on_the_disk_has_the_numbers_of_its_result` in `tests/service/test_endings.py`.

**Cost.** A coordinator reads that point once. The first status of such a run waits for it, for 2 s at most.
