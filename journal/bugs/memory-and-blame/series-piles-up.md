# A time series piled up dozens of copies of the state

**How it showed.** A series on a state of 65 MB failed a node of 2 GiB.

**Found by.** The outside review of b0c0a14.

**Cause.** The leader bounded the readings under way by the state's present size, which is tiny at the start, and a horizon never comes
back.

**Fix.** Each node counts what it has given to the readings behind the oldest. Beyond a tenth of its memory, its gates stop before the
second (`protocol/node/readings.py`). Going by the size at the cap was argued, and not built: a generous cap would have slowed every series.

**Test.** "gates wait for readings" in `tests/simulation/memory/test_full_nodes.py`.

**Cost.** On a full node, gates overlap with only one reading.
