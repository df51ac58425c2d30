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

## Growth can be foreseen after all
Option 3 was dismissed too soon. Status said "at least 12 s" when 45 were left. The gates alone do not tell how bonds will grow, but the run's own past mostly does: by the time a tenth of
its time has gone, the bonds are near half their last size. `Growth` in `protocol/placement/outlook.py` lets the logarithm of each bond rise as a power of its gates, and [a plan](planning.md) uses it too.

The time left that was said, over the true one, after 10%, 20% and 50% of the run. These are single local runs of 6 to 17 s on four cores.

| Circuit | Release 0.2 | With growth, at first | With the three changes below |
|---|---|---|---|
| Kicked Ising, cap 384 | 0.13, 0.45, 0.68 | 0.35, 0.62, 0.75 | 1.10, 1.08, 1.07 |
| Hubbard, cap 4,096 | 0.11, 0.44, 0.64 | 0.55, 0.74, 0.82 | 1.80, 1.39, 1.31 |
| A front, far below its cap | 0.09, 0.24, 0.76 | none, 1.01, 0.98 | 1.92, 1.25, 1.13 |
| Small steps, cap 256 | 0.13, 0.39, 0.86 | 0.84, 0.90, 0.87 | 1.74, 1.80, 1.46 |
| A localised chain, far below its cap | 1.06, 1.11, 1.33 | 2.97, 1.63, 1.17 | 1.90, 1.30, 1.23 |
| Hot spots, far below the cap | 0.84, 0.99, 0.87 | 556,000, 1.18, 5.9 | 1.22, 1.07, 0.90 |

1. Nearly every circuit begins with a burst of growth. So for the first two seconds bonds are expected to double at most, and nothing is warned of. That removed the 556,000.
2. Work is weighed more often at the start, as half a second of growing bonds had been booked at their last cost. With the first change, that took the first row to 0.99, 1.02 and 1.01.
   Early figures now err on the long side, probably because the first, small gates are slower than their model.
3. Growth counts only if the same bonds grew before, too. Without that, moving hot spots under a cap of 65,536 were given up to 7,000 times their time, and a false warning of memory.
   With it they got 0.7 to 2.1 times, and no warning. The price is a ring's slow sweep of swaps, whose work was put eight times too low after 2% of it, and right after 10%.
