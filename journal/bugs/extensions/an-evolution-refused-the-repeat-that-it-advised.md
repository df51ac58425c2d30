# An evolution refused the repeat that it advised

**How it showed.** `evolve --tolerance --dir` advised to repeat the command with `--trust estimate`, and refused that as another job.

**Found by.** Research jobs with `evolve`, and a test of the clients.

**Cause.** The tolerance and the trust choose the step, and so the program.

**Fix.** Only the advice is mended: it is now `bondchain accept RUN --dir FOLDER`, which ends the climb at its estimates. **Still open:** another trust or tolerance needs its own key or folder. One step for both trusts would make `--trust estimate` take 6^(1/4) = 1.6 times the steps. To take the stored job's step, the client would have to ask the cluster before it builds the model, and a tighter tolerance may need a shorter one.

**Test.** `test_a_climb_in_a_folder_offers_no_repeat_that_would_change_its_step` in `tests/hamiltonians/test_cluster.py`.

**Cost.** Nothing.
