# A dropped correlation that gates other than swaps bring together

**This bug is open.**

**How it shows.** A weak pair is cut on a bond that also loses much else. Gates that only nearly swap then bring its qubits together, and
others stir them. In 100 such circuits, one had a value that was off by 12 bars. None met a tolerance falsely.

**Cause.** The error is of first order in the discarded amplitude, and no step shows it. Nothing else marks the value either: its string is short,
its qubits differ between the caps, the cut was not a lone one, and no [swap](correlation-that-both-caps-drop.md) has crossed the bond.

**What we tried.** A gate counts as a swap from an effective rank of 3.999. At 3.99, one random gate in 50,000 would count, and at 3.9 one in 340.
Deep random circuits would then always get the worst case, twice the amplitude, which was 8 times as wide as the ordinary bar in the one routed family that we compared.

**What is left to try.** Let `crossed_weight` pass through every gate, scaled by how much of a qubit the gate moves without scrambling it.

**Test.** `test_nor_can_it_be_brought_together_by_gates_that_only_nearly_swap` in `tests/results/test_shared_errors.py`, which is expected to fail.
