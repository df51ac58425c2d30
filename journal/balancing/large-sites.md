# A cut swings over large gates only as far as its link needs, and plans go by blocks and precision

## The problem
On 4 nodes of 8 threads with links of 2 Gbit/s, a moving hot spot at bond 2,048 took 1.55 times as long as on one node of 32, and Hubbard at 8,192 about 1.35 times. The aim was 1.2.

## The roofline
One site crosses each cut in every layer. With U(1) at 2,048 it has 30 MB and takes 0.12 s, while a node with five of the hot gates needs 0.6 s for a layer. With two charges at 8,192 it has 116 MB
and takes 0.5 s, against some 8 s. So the links can be hidden altogether. What cannot is that a node has whole sites: half a site in ten is 5%. A sweep of the last reading also has only one node's cores at a time.

## Where the time went
We traced the five quenches on four nodes of one thread, at smaller bonds and with links slowed to match. The host was shared, and up to a third of these cores' time went to others, so we looked at whether each node had a task.
In Hubbard and on the grid the nodes waited for a neighbour 2 and 4% of the time. In the hot spot one node or another had nothing to do for seconds on end, with its link nearly idle.

These guesses were wrong. Sites do not queue behind the copies of a checkpoint, which have their own streams, and which `BONDCHAIN_LINK` does not slow. A site in single precision is already sent as such. Gates at a cut already go first among their equals.

**The cause was the swing.** Of the swings that would do, a cut took the nearest to 16. A hot spot of large gates is about 20 sites wide, and is shared by two nodes. So the cut lent most of one node's work to the other, and then the reverse.

## What we tried
We fed the traced gates, scaled to the full bonds, to `benchmarks/balance_model.py`. **These are modelled times** over the work for each core, on 4 × 8 at 2 Gbit/s, with one change in each row and one seed.
Hubbard was at 1.01 from the start.

| | Hot spot, 2,048 | Grid, 2,560 | Strong gates, 1,024 |
|---|---|---|---|
| As it was | 1.12 | 1.08 | 1.16 |
| A bond gets 3% more for each layer that it lags behind those near it | 1.17 | 1.05 | 1.15 |
| The same with 8% | 1.15 | 1.04 | 1.07 |
| A third of the look ahead | 1.13 | 1.05 | 1.08 |
| Cheap bonds are not hurried | 1.18 | 1.06 | 1.10 |
| An imbalance is expected to last 16 layers, not 4 | 1.15 | 1.07 | 1.14 |
| Over large gates, the swing nearest to 2 | 1.03 | 1.08 | 1.15 |
| That, and a cut may take 70% of a layer's time, not 30% | 1.04 | 1.05 | 1.11 |
| **That, and the narrowest swing, which may be none** | 1.03 | 1.04 | 1.04 |

The losers changed one constant each, or four lines of the forecast for the lag, and were not committed. Gates count as large from 50 ms, so runs of small gates keep their swings.

## On real processes
Whole jobs on the four shared cores, in seconds, with **one run each** and the same bits on one node and on four. The links had 0.5 to 0.75 Gbit/s. The cores' speed drifted, so the last column
first divides each time by its gates' CPU time. **Nothing was timed on 32 cores.**

| Job and bond | 4 nodes of 1 thread | 1 node of 4 | Ratio | For equal CPU time |
|---|---|---|---|---|
| Hubbard, 2,048 | 42.5 | 36.8 | 1.15 | 1.19 |
| Grid, 1,024 | 58.3 | 55.7 | 1.05 | 1.08 |
| Hot spot, 1,024, with the old swings | 138.9 | 101.8 | 1.36 | 1.33 |
| The same with the new, against that run on one node, whose kernel and bits were older | 125.3 | 101.8 | 1.23 | 1.18 |
| Ising, 448 | 26.4 | 24.8 | 1.06 | 1.08 |
| Strong gates, 448 | 25.0 | 19.8 | 1.26 | 1.11 |

The last reading takes about twice as long on four nodes in each of them.

## Plans that took sites for more than they are
None of these was timed. They decide how many nodes a run gets, and when it is moved for memory.

| Plan | It took | Now |
|---|---|---|
| A site's size, on a link and in memory | Double precision | Half, where the site is single |
| A run with two charges, before its sites have grown | A fill of 0.25 | 0.06 |
| A waiting run's state and work, and the spacing of retained layers | Dense | The fill that its symmetry suggests |
| Room for gates | One for each thread, which left a quarter of the memory | At most a quarter goes to them, as they take turns |
