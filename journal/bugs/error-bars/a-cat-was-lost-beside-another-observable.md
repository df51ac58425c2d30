# The density method still lost a cat, beside another observable or under a raised cutoff

**Fixed.** Found by a model, in a test of [the first fix](the-density-method-lost-a-cat-both-ways.md).

**How it showed.** The flagged cat of 56 qubits gave 0 with an estimate of 1e-7 for -0.888 again, once Z was also read on six other, kicked qubits. With depolarising noise and a cutoff of 1e-9 it gave 0.079 for -0.811, with an estimate of 3e-5. Both met their tolerance.

**Cause.** The run without weights was one for all strings, so a cut of the cap in any cone voided it. And it took the job's cutoff, at which it lost too much trace to count.

**Fix.** If the shared run is void, a string that counts as spared gets one in its own light cone, at cap 64. That is needless if it has spanned 13 sites or fewer, as a lost weight then moves its mean by less than 100 times its root. These runs never take a cutoff above the default, and so are held to the default's margin.

**Wrong guess.** We hoped that the two directions would disagree along the way, which would cost nothing to see. They agree to 1e-14.

**Left.** A cat and a condition on about 50 qubits, if bonds of 64 do not hold the density matrix in that string's own cone, and four times the cap does not hold the whole.

**Cost.** Z on each of 30 qubits at cap 16 took 2.9 s for 1.1 s in a Clifford circuit of 10 steps, where every string is long and spared, and 1.2 times as long in two other circuits. That is against a release with no run without weights.
The shared run may also cost more than one forward run, as it has four times the cap: 40 qubits with 20% of noise at cap 256 took 22 s for 9 s.

**Tests.** The two `test_that_cat_is_found` in `tests/density/test_method.py`.
