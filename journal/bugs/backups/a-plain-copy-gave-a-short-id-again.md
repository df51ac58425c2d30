# A plain copy gave a short id again

**Found by** the project's own records, and then shown on the real programs.

**How it showed.** A copy of the store was put back while the disks that knew r2 were off. `result r2` then gave another circuit's answer.

**Cause.** The coordinator notes the first job of each start beside its keys, but only a restore skipped numbers for that note.

**Fix.** A store that lacks the noted job skips 100,000 numbers from there. A copy of a stopped store always lacks it, if any job has followed.
A copy of a running store may have it, and one that includes the keys' folder brings its own note. For those only the full id is safe. Skipping at every start with a silent machine was rejected, as it makes ordinary ids long, and misses machines that have joined since.
A later test of the operator's tools lost the note too, and restored one backup twice. A number that was only in the trashes was then given again. Those now count, as the jobs on the disks do.

**Test.** `tests/runtime/store/test_restored.py`, and `test_the_number_of_a_job_that_is_only_in_a_trash_is_not_given_again` in `tests/simulation/files/test_trash.py`.

**Cost.** None.
