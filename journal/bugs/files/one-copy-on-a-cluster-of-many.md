# A cluster of many machines kept one copy

**How it showed.** With one coordinator, and compute machines that had no entry in `cluster.toml`, everything had one copy and nothing warned. One emptied disk lost confirmed work.

**Found by.** The outside review of b0c0a14.

**Cause.** The number of copies was taken from the names in the file, though a machine needs none to join.

**Fix.** It becomes two as soon as the coordinator hears a second machine that is no guest, and what was saved before is copied. The store remembers this, so a
leader that starts alone does not go back to one. Demanding two of every hand-written file would have stopped a cluster that truly is one machine.

**Test.** `tests/simulation/files/test_growing.py`.

**Cost.** A field in the ledger. Such a cluster now needs two machines for good, as does any whose file names two.
