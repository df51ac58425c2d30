# The state of an earlier release's evolution counted as exact

**Fixed for the default step.** It was left over from [the fix for new states](a-state-forgot-the-error-of-its-steps.md), by a model.

**How it showed.** A state that 37afcbba's `evolve` had saved was off by over 1e-7, and the bars of a later run counted none of that.

**Cause.** That release noted nothing of its steps in a state, and nothing was taken for 0.

We compared its folders, array by array. One of `evolve` differs from one of `run(save_state=)` only in that its clocks were reset, and from one of `State.save` in nothing. A result has the step, but not the energy scale, so its angle is not known either.

| Option | Verdict |
|---|---|
| No bars from any earlier state | It withholds them from every circuit's state, where they hold |
| No bars if the clocks were reset | The same for each circuit's state that `State.save` wrote, and for default steps, whose error is 1e-5 |
| **An allowance for default steps, wherever the state may be of `evolve`** | Chosen |

**Fix.** Such a state carries 1e-6 for each six gates on a site. A step of the default angle moves a state by under 7.8e-7, and gives a site at least six gates.
That holds for a folder with reset clocks, and for a result, kept state or checkpoint that has a `step` but no `step_distance`. New shards say `counts_steps`, and a new exact step has the distance 1e-15, so neither is charged.

**Left.** A step that the user chose longer than the default is undercounted. A folder that was fetched from a shared cluster, or saved by a circuit that followed the evolution, looks like any circuit's. So does a pickled `State` without its result.

**Cost.** One more small array in each shard. A circuit's state that an earlier `State.save` wrote is charged too: 1,200 gates on a qubit make bars of 4e-4.

**Test.** `tests/release/test_evolved_states.py`.
