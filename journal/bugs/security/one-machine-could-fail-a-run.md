# One machine's word could fail a run

**Found by.** A reading of the project's own records.

**How it showed.** Only in a unit test: one report of "bad input", or two of "too large", failed a run that other machines had never tried.
Guests of one certificate also counted as the several machines whose crashes are proof.

**Cause.** Those two kinds of failure were taken as measurements, and witnesses were counted by their names.

**Fix.** Every proof now passes one rule (`protocol/run/accusations.py`). If it rests on one certificate, and another machine could try the run, it is only an *accusation*. The run then keeps off that
certificate's machines, and fails once another meets the same. Asking for two machines inside each verdict would have missed the next verdict to be added.

The leader already took reports about a run only from its participants, and word of damage only from a file's holders. Every machine but a coordinator already needed a permit to fetch.

**Test.** `tests/protocol/run/test_quarantine.py`.

**Cost.** A run that really is too large, or has bad input, may take one more attempt, in quarantine, before it fails.

**What is left.** One machine can still have a run set aside. Those verdicts rest on counts over many attempts, and holding one back was not tried.
A machine that says that it has a copy is believed, as files must be taken back wherever they turn up. One that computes wrongly on purpose is not found out.
