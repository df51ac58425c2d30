# A dropped correlation that near-swaps brought together

**How it showed.** A weak pair was cut on a bond that also lost much else. Gates that only nearly swap then brought its qubits together, and
others stirred them. In 100 such circuits, one had a value that was off by 12 bars.

**Found by.** Trying to fool the mended bars.

**Cause.** The error is of first order in the discarded amplitude, and no step shows it. A [swap](correlation-that-both-caps-drop.md) took the bond's loss along, but
a gate counted either as a swap or not at all.

**Fix.** Every gate takes the loss along, as far as it moves a qubit's Paulis whole to the other site (`moved_share` in `mps/kernel/batch.c`). To meet its partner, the qubit
must pass the 2 log₂ χ qubits that fill the bond, so that share counts so many times. It is 0.95 for the gates above and 0.2 for a random gate, whose bars thus stay as they were.
In 60 circuits with swaps that were 2 to 27% short, no value was off by more than 0.3 bars.

**Test.** `test_a_weak_pair_cannot_hide_and_be_brought_together_by_gates_that_only_nearly_swap` in `tests/results/test_shared_errors.py`.

**Cost.** Circuits of near-swaps get the wide bars of routed ones.

**A second case.** A near-iSWAP moves only one Pauli whole, so its share is under a third. But the next such gate can move the same Pauli again.
In 417 circuits of those, one value was off by 12 bars. So a gate now also counts by the Pauli that it moves best, to the same power (`carried_weight`). That value is then
off by a quarter of a bar: `test_a_weak_pair_cannot_hide_behind_gates_close_to_iswap_which_move_only_one_of_its_paulis`, and the test after it. It costs a strong gate some products of 4 by 4 matrices. Many random gates count too: of six such
circuits, one had its median bar grow 1.7 times, and the others, which had the worst case already, not at all.

**What failed.** Lowering the effective rank from which a gate counts as a swap: at 3.9, one random gate in 340 would count. And asking what the very same gate would carry
if it were repeated, which spares random gates: with another basis on each site, the value was again off by 12 bars.
