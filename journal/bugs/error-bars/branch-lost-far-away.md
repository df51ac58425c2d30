# A branch that was lost far away met a tolerance

**How it showed.** One branch of a cat state entangled at the left end of 240 qubits, and every cap lost it. Z at the right end read
1.0000000 ± 2e-7 for 0.

**Found by.** The outside review of b0c0a14.

**Cause.** The only evidence was the reweighting at the reading: a bond's true weights against its Schmidt values. Gates pass the news
along the chain, and the two then agree again.

**Fix.** Each gate measures its bond's reweighting before erasing it, and adds it to the site's `reweighted` (`mps/kernel/reweighting.c`).
What no loss nearby explains is carried along the light cone, and counts twice in the bar. Three siblings went with it:

- Where two branches have equal weight, the Schmidt vectors may mix them, and losing one changes only entries off the diagonal. The gate's
  probe sees those. The reading has the same probe (`_moved_off_diagonal` in `readout/short_strings.py`).
- The term was scaled by a contrast that was read off the step. That assumes two branches, and is gone.
- The light cone came from a sample of 4,096 gates, which could miss one chain of swaps, and it gave a CNOT 0.82 sites a layer.

**Test.** The first three tests of `tests/results/test_shared_errors.py`, and that of the chain of swaps.

**Cost.** Two more passes over both sites in each full gate, which took 4 to 22% longer at bonds of 16 to 256 on a busy host; and one number in each site. The compiler looks at every distinct matrix.
Values on which a cat's branches agree get wider bars: see docs/accuracy.md.

**What failed.** Keeping the contrast covered only 94% in the search's cats. Our first version looked only at a site's left bond, and the search
found that qubit 0 has none. The reading first compared only each qubit's own density matrix. Two cluster states with opposite
stabilisers agree in that, and one of those read 0.997 ± 1.4e-4 for 0.
