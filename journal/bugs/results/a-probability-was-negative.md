# A probability was negative

**How it showed.** `n7 n8` was -4.3e-4, on 10 qubits at cap 3.

**Found by.** A model's reading of the project's own records. The manual had admitted it.

**Cause.** A local reading takes Z7, Z8 and Z7 Z8 from different sites, which after a cut belong to no one state. Separate light cones and the density method can do the same.

**Fix.** In all three, a sum is moved to the nearest end of its operator's range, which can only bring it nearer to the truth (`readout/ranges.py`). The range goes by the terms, so it does not matter how a projector was written.
It is exact for terms that are diagonal in a product basis, on any number of qubits, and for any others on up to 8. It is worked out only for a value that comes near its ends.

**What we did not take.** To read each pair's sum from the pair's own density matrix would serve only neighbours, and single qubits would no longer add up to their charge.

**Test.** `tests/readout/test_ranges.py`.

**Cost.** Once for each such sum: 30 ms for an energy on 8 qubits, and 0.1 s for a diagonal sum on 1,000.

**Left as it is.** The range of a longer sum of terms that do not commute is as hard to find as its ground state. So a local energy has no variational guarantee, and takes `exact_readout` for one.
