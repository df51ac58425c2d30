# A deleted job was confirmed as done while a holder was off

**Found by.** An independent test of the core, by a model.

**How it showed.** A restore brought back a job that had been deleted. Its submission was repeated while one holder of its readings was off. It was confirmed as `done`, and no result came, even once that machine was back (P45, P51).

**Cause.** [The repeat had the job computed again](a-deleted-job-was-confirmed-without-its-files.md) only if every holder answered. In any doubt it was confirmed, and nothing looked again.

**Fix.** Doubt no longer confirms. If no reading is in any place and one holder answers without its copy, the job is computed again, and its circuit is saved again wherever it was. If the job was sound, its readings are taken back when they turn up.
If no holder answers, the repeat gets 503, with their names. The same goes for the search by a command's digest, which `submit` takes for a confirmation.
The refusals that advise deleting the job still need every holder's answer.

| Option | Why not |
|---|---|
| 503 until every holder answers | One machine that is off would hold up work that can simply be done again |
| Compute again even if no holder answers | A repeat that comes just before the machines have started would reopen a sound job |
| Confirm, and look again when the holders are back | The repeat would have to be noted in the store, and its upload kept |

That one answer is enough [proved wrong](a-repeat-gave-up-a-sound-result.md), and the first option took its place.

**Test.** `tests/simulation/files/test_deleted_since_backup.py`, whose four cases for this failed before. The finder's script passes on real processes.

**Cost.** A repeat of a sound, finished job of a backup waits while all holders of its readings are off. Its result cannot be fetched then either.
A job that the backup has as unfinished is still confirmed if all holders of its circuit are off. If it was deleted, it pauses and says that it lacks the circuit, until the next repeat.
