# A product of projectors had too small a standard error

The rule below has given way to [the whole jump](a-rare-error-spread-to-a-whole-sum.md).

**How it showed.** Each of ten qubits flipped with a chance of 0.3%, and 40 shots read `n0 n1 ... n9`. Whenever none had a flip, the mean was off by 19 standard errors.

**Found by.** An independent test of fixes, by a model.

**Cause.** [The part for one unseen shot](../series/shots-that-agree-had-no-error.md) added the product's 1,024 Pauli strings in squares, as if they were independent. One flip changes half of them at once.

**Fix.** That part is now at least what the worst Pauli error on one qubit can do (`results/flips.py`). The strings that it flips add in full within a family, and families add in squares.
A family is all strings with X or Y on the same qubits, which covers any product of ladder operators. Or it is the whole sum, if that comes from at most 17 commuting strings, as a projector on a stabiliser state does.
The scene's worst miss is now 1.3 standard errors.

Saved groups of shots hold the old part, which is taken off at each join. So a result says in `counts_joint_flips` which it has, and an old one is topped up before it is joined.

**What we did not take.** These were judged on paper.

| Option | Why not |
|---|---|
| Add all weights in full | The least error of the magnetisation of 100 qubits would be 10 times as wide, and above the scatter of 1,000 ordinary shots |
| Add in full all strings that one error flips | One flip meets the Jordan-Wigner strings of a quarter of all pairs. The occupation of a momentum on 50 sites lies between 0 and 1, and would get a jump of about 30 |
| Take the jump from the mean | A product that is 0 in every shot may be 1 after one flip |

**Still open.** Gates can spread one rare error to every term of a sum, as in a cat state. Only the first option covers that, or a rule that knows the circuit.
A projector off the Z axis is covered only in part if its factors are tilted, or if it stands among terms that do not commute with it.

**Test.** `tests/results/test_mixture.py`, with an expected failure for the cat state.

**Cost.** The least error of a short sum grows a little: by 15% for `n0 n1`, and by 41% for `X0 + Z0`. Single strings, long local sums and points before the first draw keep their bits.
A finished job whose shots were saved as one group keeps its old errors.
