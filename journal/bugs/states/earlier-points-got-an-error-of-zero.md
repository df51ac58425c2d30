# Earlier points got an error of zero

**Found by** an independent test of the clients, the core and the design, by a model.

**How it showed.** Once new steps averaged shots, 32 of 48 earlier values had the error 0, and were off by up to 0.033.

**Cause.** Missing standard errors were filled with 0, and `errors` preferred them to bars for the whole series.

**Fix.** They are null, and `errors` and the printed table choose point by point.

**Test.** "before a mean over shots" in `tests/results/test_joining.py`.

**Cost.** None that we know of.
