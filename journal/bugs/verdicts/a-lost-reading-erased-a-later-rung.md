# A lost reading erased the checkpoints of a later rung

**How it showed.** A climb gave up one reading of a finished rung. The rung under way went from gate 1,073 to 0, though the reading was taken back. So did a large member of a list with more than 32 of them.

**Found by.** An independent test of all that can take a result away, by a model.

**Cause.** Without that reading the policy did not get as far as the later rung, and the job cancelled every run that the policy omitted.

**Fix.** Such a run is parked. It stops, and keeps its checkpoints until the job ends. The history says `member_parked`, so that `member_cancelled` still means that they are gone.

**Tests.** `test_the_rung_under_way_keeps_its_checkpoints_while_an_earlier_one_makes_a_reading_again` and the next, in `tests/simulation/files/test_finished_results.py`.

**Cost.** A rung that the climb has given up keeps up to two checkpoints until the job ends.
