# A sheaf that overtook the choice changed the bits

**How it showed.** With the choice held back, a sliced gate had other bits than the whole gate, for 7 of 12 spectra with equal weights. Its check passed.
That was in one process. On a cluster, the choice must be lost with a stream, and a later sheaf must come before it is sent again. No release had this.

**Found by.** A test of [the overlapping stages](../../gate/overlapping-stages.md), from reading the code.

**Cause.** A group's payloads come in any order. A slice took any sheaf that came before the choice for an early one, and found its vectors as if no more were kept.
But only early sheaves end at a clear gap. A cluster of values that spans the end of another has the reach of its lightest panel, which was left out.

**Fix.** A sheaf that was cut after the choice waits for it (`mps/spread/part.py`).

**Test.** `test_sheaves_that_overtake_the_choice_keep_the_bits_of_equal_weights` in `tests/mps/spread/test_sheaves.py`. The tests of equal weights had always delivered the choice first.

**Cost.** None, unless the choice is late. No message has changed.

**A scene had rested on this bug.** The simulator's members that were `finding before the choice` only ever had such late sheaves, since the seed of that workload broke its symmetry and left one component.
It now keeps its symmetry, and has 19 layers at a cap of 300, for 13 at 264, so that a member gets an early sheaf. Its harms and assertions are the same.
