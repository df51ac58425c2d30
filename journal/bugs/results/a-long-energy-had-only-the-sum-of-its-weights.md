# The range of a long energy was only the sum of its weights

**Narrowed, and still open.** It was left over from [the fix for probabilities](a-probability-was-negative.md), by a model.

**How it showed.** `n7 n8` plus 1e-6 of XX on each of nine bonds read -4.3e-4 at cap 3. No state has less than -9e-6.

**Where it happens.** We tried 31 ordinary cases near a ground state, at caps 2 to 16: ramps of Ising and Rydberg chains, and Ising and Heisenberg ground states that were evolved at a smaller cap.
In none was the local energy below the ground state's by more than rounding. It takes hard cuts of a state that is far from the ground state, and one strong term that is nearly at its least.

| Option | Verdict |
|---|---|
| Traverse whenever such a sum is asked for | It ends the bug. But a series of 60 qubits at cap 64 took 0.91 s for 0.32, a cluster could use few machines, and half-done jobs would change their reading on the way |
| **Add up the exact ranges of the sum's parts** | Chosen |

**Fix.** A group of over 8 qubits is split into windows of five, and also into its terms along Z and windows of the rest. The narrower range counts.
It is exact for a sum of projectors that can all vanish, and near if a diagonal part is far the strongest. For Ising and Heisenberg chains it is 3 to 9% too wide.

**Left.** A value may still lie between that bound and the ground state's energy. Groups of over 2,000 qubits are not split.

**Cost.** Once for each such sum: 8 ms on 100 qubits, or 30 ms with disorder, and ten times that on 1,000.

**Tests.** The last four of `tests/readout/test_ranges.py`, of which one is expected to fail.
