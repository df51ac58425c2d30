# A program without staircases ran

**How it showed.** A program whose channel was rewritten by hand as two projectors gave 0.055 ± 0.007 for 0.770.

**Found by.** The project's own records.

**Cause.** An upload's channels were checked, but not that the chain is canonical where they draw.

**Fix.** `circuit/dynamic/canonical.py` follows the steps, learns from their matrices which bonds may be entangled, and refuses a draw that lacks a step of its two staircases. To lay the staircases anew would have changed the layers of sound programs, and so their seeded shots.

**Test.** `tests/circuit/dynamic/test_canonical.py`. All of 4,000 programs from its generator were accepted, and so were 1,000 from each of b0c0a14, 24e3b521 and 7a6028b3.

**Cost.** 13 µs for each step of an uploaded program that draws from the state. To accept 25,510 steps took 0.59 s, of which 0.34 s were this check.

**Not checked.** The leftward staircase that goes first after a truncation. It changes only the error of that truncation, and b0c0a14 wrote none.
