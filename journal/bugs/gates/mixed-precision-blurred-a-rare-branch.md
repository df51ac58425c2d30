# Mixed precision blurred a rare branch

**How it showed.** One branch of a cat state had the chance 2e-8, and never entangled. With `--precision mixed`, values conditioned on it were off by 8e-7 to 8e-5, against 4e-9 in double precision. A gate's reported loss could be off by 8%.

**Found by.** The project's own [trials of the route](../../gate/mixed-precision.md#trying-to-break-it-and-why-it-stays-off).

**Cause.** The route rounded a gate's light rows to single precision if the whole gate lost enough. But a rare branch is light and may lose nothing, so nothing hid its rounding.

**What did not do.**

- Counting the rounding as a discarded amplitude. That made the bars honest, and left the value as wrong.
- Rounding only the rows whose own loss hides it. We did not build this. Such a row must lose about 1e-5 of its own weight in each gate, which is known only after the gate.
  And the light corner of the eigenproblem mixes all light states, so one spared row would keep all of it in double precision. The whole route gained only 1.2 times.

**Fix.** The route is deleted, with its corner of the eigensolver and its part in loans. `--precision mixed` is another name for `auto`. Shards keep its two counters, so their format is unchanged.

**Tests.** `test_mixed_precision_rounds_no_light_state` and `test_mixed_precision_computes_as_auto_does`. The tests of the route's own rules and its five pinned digests went with it.
The trials of `tests/mps/kernel/sectors.py` that took it are now held to the stricter limits of double precision.

**Cost.** Runs that asked for it take about 1.2 times as long from bond 256 on. A loan's terms have one field less.
