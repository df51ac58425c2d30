# A light branch underflowed in an overlap

**Fixed.** Found by an independent test of the clients, by a model. A GHZ state of 1,200 qubits had a `log_overlap` of -1,845.8 for -926.1. Looking for the same mistake elsewhere found it in amplitudes.

**Cause.** An environment had one exponent, and so had an amplitude's vector. A branch that fell 1e-308 behind was lost, though it was the heavier one at the end.

**Fix.** Both are carried as a sum of tiers (`readout/tiers.py`), each with the entries of one range of sizes. An exponent for each block was considered first. It would have needed a change to the kernel, and misses two branches within one block.

**Test.** `tests/readout/test_tiers.py`.

**Cost.** A few more passes over what is carried, at each site. Each further tier costs another crossing, and there is one only where entries lie 1e77 apart. Amplitudes change in their last bits.
