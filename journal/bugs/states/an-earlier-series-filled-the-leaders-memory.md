# An earlier series filled the leader's memory

**Found by** an independent test of limits and guards, by a model.

**How it showed.** A series of 40,000 points with no values, in 538 KB, took the leader past 2 GiB when the result was fetched.

**Cause.** Nothing bounded it, and joining filled in each point.

**Fix.** The joined series has the limits of any other, and each column must be there in its shape. So its file is as large as what is made of it. A large one is read an entry at a time, in compact form.

**Test.** "the server refuses a series" and "has the limits" in `tests/results/test_following.py`.

**Cost.** A loop of `after=` on one host could pass 4,096 points, and now must begin a new series.
