# The time left is work left over work done lately

## The problem
Release 0.1 divided the gates left by the recent rate of gates, once in the terminal and once more in the dashboard. The first layers of a
circuit are nearly free, so both began far too low. And through a reading of three minutes, status said `running` with every gate done.

## Options
None of these was built twice. They were weighed by argument.

1. **Count gates**, over a shorter window. A hot spot's gates cost thousands of others, and cheap sites run ahead, so this stays wrong.
2. **Count the layers of the slowest site.** That is right for brickwork. In a staircase, or beside an idle stretch, that site stands still.
3. **Predict how bonds will grow.** Nobody can, from the gates alone.
4. **Weigh each gate by its bonds as they are now, and say "at least" while they grow.** Chosen: `protocol/run/progress.py`.

The leader works it out, so status, the terminal and the dashboard agree. The cost model's own scale cancels, since it weighs both the work
that is done and the work that is left.

There were five such rates, each with its own window and its own way to begin again. Now all are a `MovingRate`. The horizon, the choice of a
checkpoint's layer and retention share one, of the slowest site's layers over five seconds. It is fed only once every site has been reported:
before, a new leader took the jump from the attempt's first layer for speed.

In one real run of `echo` that took 28 s, status said "about 19 s left" when about 20 were. A run in the caller's own process has no leader,
and still counts gates. A hot spot that has yet to appear is not foreseen, and a tolerance's figure is that of its present rung.

The shared rate changed no estimate much. Both forms were fed 30 modelled runs whose bonds grow to a cap, and were within a factor of two
at 2,815 of 3,281 moments before, and 2,811 after. Each was too low without saying "at least" at 28.
