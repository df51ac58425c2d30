# Finding each term's cone took quadratic time

**How it showed.** Six Ising steps on a chain of 1,000, with every Z and `--light-cone`, took 2.5 s at cap 16, where 0.2 takes 0.6 s. All terms still shared one cone,
so nothing was gained. These are single local runs.

**Found by.** Timing light cones beside 0.2.

**Cause.** Each factor of a term made its own pass over the whole circuit.

**Fix.** One pass follows all factors, with a bit for each. Compiling that circuit fell from 1.8 s to 0.2 s, and five circuits that we compared kept their programs, byte for byte.

**Test.** None asserts on time. `tests/circuit/test_light_cone.py` and `tests/fuzz/cones.py` check the cones.
