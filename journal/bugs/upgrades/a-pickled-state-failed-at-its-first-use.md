# A state that 0.3 had pickled failed at its first use

**Fixed,** before any release had it. Found by a model, in [the checks of the release](../../testing/checks-of-the-release-0.4.md).

**How it showed.** A pickled `State`, or a `Result` with one, loaded. A run or a reading from it then raised `struct.error`.

**Cause.** A pickle has the fields of a `Site` by position, and `bond_gates` and `cuts` came in before the last two. Shards go by names, and were sound.

**Fix.** `State.__setstate__` moves those two fields. We took the other records to go by names, or to have grown only at their ends.

A test of the clients then showed that a `Series` that is pickled by itself gave its columns sorted by name, in silence: its request landed in `plain_times`. `Series.__post_init__` moves it.
That test also found that a state's cached `survey` came along, and hid its warm gates, so that it was read 1e-4 off. It is now made again.
A pickled `Estimator`, `Backend` or `Plan` of 0.3 holds no result, and is not converted.

**Test.** `tests/release/test_pickles.py`, on a pickle that 1ff255f4 wrote.
