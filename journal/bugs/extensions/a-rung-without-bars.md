# A plain run that became a ladder had a rung without bars

**How it showed.** A plain run at cap 16 was extended to 16, 24 and 48. The rung of 24 had no bars and no warning, where the reference gave it both.

**Found by.** The audit of b0c0a14.

**Cause.** A plain run reads no probes. The check for that looked only at the two caps behind the top rung's bars.

**Fix.** Every rung either has bars or gives some, so a plain run cannot become a ladder at all. The refusal was documented, and it leaves the run as it is.
The code that turned a plain job into a ladder is gone.

That takes away nothing which the documents offered. They said that "a ladder whose bars would rest on that cap is refused". The bars of every rung but the smallest rest on its own
probes, and those of the second rest on the smallest rung's, as it has no other below it. So that is true of every ladder.

**Test.** `test_error_bars_cannot_rest_on_a_plain_run`. Two tests had asked for the wrong behaviour. One is gone, and the other now begins with a ladder.

**Cost.** Such a ladder needs a key or folder of its own, and computes its smallest rung again.
