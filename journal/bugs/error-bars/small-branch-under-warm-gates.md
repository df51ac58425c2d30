# Warm gates hid the loss of a small branch

**How it showed.** Both caps lost a branch of 1.4%, and a tolerance of 3e-3 was met at an error of 1e-2.

**Found by.** The outside review of b0c0a14. The documents of that commit already named it as a limit.

**Cause.** Warm gates leave Schmidt values about 0.01 from the true weights, so the rule ignored any reweighting below 0.015.

**Fix.** Noise is no evidence that nothing moved. A warm gate now says that anything may have moved. That is limited only by what was discarded
within twice the distance that gates have carried anything, beyond which nothing is correlated (`unexplained` in `results/losses.py`).

**Test.** `test_warm_gates_do_not_hide_the_loss_of_a_small_branch` in `tests/results/test_shared_errors.py`.

**Cost.** With `--update auto`, bars on long chains are at least twice the weight discarded in that window.
