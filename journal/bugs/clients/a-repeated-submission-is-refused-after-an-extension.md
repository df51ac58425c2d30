# A repeated submission is refused if its job was extended meanwhile

**How it showed.** A submission made its job, its answer was lost, and another client added a cap. The repeat was told that the key has other settings, and not the job's id.

**Who found it.** An independent test of the core, by a model. 7a6028b3 refuses it too.

**Cause.** `carry_out` raises before the log of calls is asked whether this call has been carried out.

**Fix.** None: **it is open.** To answer with the job that has the key would be unsound, as that job may have been deleted and the key given to another circuit. The log must first record which job a call has made, which changes what the store holds.

**Test.** `tests/open_bugs/core/repeat_of_an_extended_submission_is_refused.py`, an expected failure.

**Cost.** None.
