# One submission with a large setting crashed every leader in turn

**How it showed.** With `max_unsaved_s = 1e18`, which the API allows, each coordinator died as soon as it led.

**Found by.** The outside review of b0c0a14.

**Cause.** The spacing of retained layers grew beyond 2⁶⁴. Orders were encoded outside the leader's containment, and so were
the scheduler, the tidying of folders and the taking in of reports.

**Fix.** The spacing is clamped. Each run's assignment is encoded and decoded inside that run's guard. Every other step has
one of three guards (`protocol/leader/containment.py`): an exception costs a job, a machine for 30 s, or only that step.
If the scheduler raises, each worker and then each claim is tried on a fresh one, to find whom to blame.

**Tests.** `tests/protocol/leader/test_containment.py`.

**Cost.** A few microseconds for each run at each tick. A record of the store that cannot be decoded at all is not passed over:
no release commits one, so it is a later release's, and leading without it could delete its files.
