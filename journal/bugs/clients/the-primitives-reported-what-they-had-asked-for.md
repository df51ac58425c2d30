# The primitives reported what they had asked for

**How it showed.** After `bondchain accept`, the Estimator's metadata claimed 250,000 shots that never ran. The Sampler and the backend raised `ValueError`, and their run was gone.

**Found by.** A test of the clients and connectors, by a model.

**Cause.** They took the count of shots, and what a tolerance trusts, from their own request.

**Fix.** Both come from the results, and a warning says if they are not what was asked for. An accepted climb has its estimates as `stds`, and the metadata has its `trust`.

**Test.** `test_the_primitives_report_the_shots_that_were_run` and `test_a_climb_that_was_accepted_goes_by_its_estimates_and_says_so`, in `tests/primitives/test_estimator.py`.

**Cost.** None. A pub has one count of shots, so if its runs differ, each gives as many as the shortest.
