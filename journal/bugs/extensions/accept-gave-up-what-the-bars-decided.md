# Accepting gave up a result that the bars had decided

**How it showed.** The bars had met the tolerance at cap 80, whose state was still being saved. `accept` ended the job at cap 32.

**Found by.** An independent test of all that can take a result away, by a model.

**Cause.** Only a job that had been `done` was protected.

**Fix.** The job notes that its bars have decided in the commit of that decision, and a loss or an extension does not undo that. While a rung is read but not yet judged, `accept` is told to ask again, which the client does by itself.

**Tests.** `test_estimates_are_not_accepted_from_the_moment_that_the_deciding_rung_is_read` and the next, in `tests/simulation/files/test_finished_results.py`.

**Cost.** A climb that an upgrade stops at just that moment can be accepted only after `--new-arithmetic`.
