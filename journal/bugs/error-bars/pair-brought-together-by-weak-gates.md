# A dropped correlation that many weak gates brought together

**How it showed.** Both caps dropped a weak pair around a block, and 10 to 40 small steps of a perfect state transfer then took one of its qubits to the other. In 21 of 200 such circuits
a value was off by 10 to 30 bars, and 16 met a tolerance falsely.

**Cause.** The error is of first order in the amplitude that the larger cap lost. No gate is [nearly a swap](pair-brought-together-without-swaps.md), so the bar came from the step. But the smaller cap
had lost the block's heavy states, and the larger only the pair. The step was scaled down by the ratio of the two losses, which have nothing to do with each other.

**Fix.** Such a *cliff* shows in the weights. Even if the Schmidt values fall exponentially, twice the cap only squares the weight that is lost. As far as a bond has lost less than that,
its loss counts as unseen in the whole light cone, up to a quarter of the worst that it can do (`past_a_cliff` in `results/evidence.py`). With the tolerance's margin, the worst is then within twice a tolerance.

**Test.** `test_nor_by_many_weak_gates` in `tests/results/test_shared_errors.py`, and the search's drifting pairs.

**Cost.** In the calibration's families the median bar went from 31 to 45 times the error, and the share of values with a bar from 69 to 68%. Short chains and flows through a link pay most.

**What failed.** A quarter of the worst for every loss, cliff or not, stops the same misses. But the median was then 65, and an ordinary quench of 14 qubits no longer met its tolerance below the cap of 100.
A tenth left 35 of 400 circuits off by over 4 bars.

**What is not seen.** A pair that hides in a smooth spectrum. Of 400 circuits, half of them with a calm block, none did so by more than 3.3 bars.
