# Deleting warm gates

**Problem.** [Warm gates](warm-gates.md) made small Trotter steps 1.2 to 1.7 times as fast, and nothing else. Their checks had
[gaps again and again](../bugs/gates/warm-gate-drops-heavy-states.md), so they were off by default. They also leave a bond's Schmidt values
off by up to 0.017, which rules out reading a local value from its own sites. And each new rule of truncation would need its own proof that a warm gate obeys it.

**Decision.** They go. A threshold on states gains 1.5 to 1.7 on the same circuits, and 2.3 with single precision, with an exact decomposition.
Commit 1ff255f4 is the last release that has them. With them went the products in mixed precision, which only they used: a third compilation of `product.c`.

| What is left | Why |
|---|---|
| `warm_gates` and `earlier_warm_gates` in sites, and the count in results | A state that had them is only roughly canonical. Its check must leave room, and its reading must traverse the chain (`has_had_warm_gates`) |
| `update` in a job's stored settings | It is in every stored job, and every client of 0.3 sends it. A repeated command takes over the stored value, so it finds a job that had `auto` |
| `--update full`, hidden | A report of 0.3 prints it in the command that repeats a run. The code that lets it pass is the code that tells users of `auto` what to do |
| The factor 63/64 on a staircase's steps | It kept them from being warm. It changes only rounding, but without it a seed would give other truncated trajectories than in 0.3 |

We also weighed taking `auto` for `full` in silence, since it only ever *allowed* warm gates. Such a script would run up to 1.7 times as long with no word of why, and never hear of the threshold.
