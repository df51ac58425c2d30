# A ladder showed one threshold for all its caps

**Fixed** before any release had it. Found by a model, which used thresholds through the commands and Python.

**How it showed.** The table and the report of `--max-bond 16,32,64 --threshold 1e-3` said "threshold 0.001" below three columns that had run with 0.256, 0.016 and 0.001.
So the differences between the columns seemed to be the caps' doing. Also, `threshold=True` was taken for 1, the coarsest that there is.

**Fix.** That line names each cap's threshold. `True` is refused for every option that is a real number.

**Test.** `tests/frontend/test_threshold.py`.
