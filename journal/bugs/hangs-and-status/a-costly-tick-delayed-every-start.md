# One costly tick delayed the start of every run on a fresh cluster

**Seen.** [Against release 0.2](../../testing/against-release-0.2.md#the-torus-and-small-jobs-at-9710718b), `balancing/cap-8` on one host was 5 to 20% slower, but level with `--no-balance`.

**Wrong guess.** We suspected the balancer's cuts. But that run has one node, and so no cuts.

**Cause.** The history showed 0.2 s more between the first layout and the end, even for a tiny circuit. The tick that makes a run's first plan takes about 30 ms in a new process,
nearly half of it for a module that NumPy imports late. [To spare a large cluster's leader](../../sharing/the-leaders-work.md), ticks had been given an eighth of the time at most.
So the next tick came after 250 ms, and it is the one that sends the plan to the nodes. With `--no-balance` no such plan is made.

**Fix.** The rest goes by the mean cost of the last eight ticks. Their share of the time stays the same.

Local medians, with the two releases in turn on four cores:

| Seconds | 0.2, and before the fix | 0.2, and after it |
|---|---|---|
| A tiny circuit on a cluster, from its layout to its end | 0.17, 0.39 | 0.15, 0.19 |
| `cap-8`, the whole job | 5.69, 6.61 | 5.32, 5.32 |
| `small/tiny`, which needs no cluster | 0.84, 0.87 | 0.79, 0.79 |

So the tiny job had not become slower. Its one slow run was the first job on that host, which has to work out the fingerprint's digest of the code.

**Left.** A cluster's nodes are ready 0.05 to 0.2 s later than under 0.2. We did not look into that.
