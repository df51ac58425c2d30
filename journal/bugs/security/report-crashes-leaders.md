# One odd number in a guest's report crashed every leader

**How it showed.** A guest that reported `threads = -1` made the scheduler divide by zero, in each coordinator's first tick.

**Found by.** The outside review of b0c0a14.

**Cause.** Hardly any field of a report had a bound.

**Fix.** Every field of reports and orders has one (`protocol/bounds.py`), and a message beyond them ends its stream.
Texts are cut short and lose their control characters, and measures are clipped, so that no honest node is shut out for
an odd error message or a NaN. Guests may have 2,048 nodes between them. An address that is none is a failed call.
See also [the containment](large-setting-crashes-leaders.md).

**Tests.** `tests/runtime/net/test_peers.py`; `tests/protocol/leader/test_containment.py` puts the simulator's honest
messages through the same checks.

**Cost.** About 20 µs for each run in a report. The tables were first checked with NumPy, which took 6% of a busy leader's time.
