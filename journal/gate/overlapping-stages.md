# A gate's stages overlap

**In the replay a layer of the U(1) job is 5 to 9% shorter, with the same bits. The aim was 40%.** The hot region on one host gains nothing beyond its noise.
On 24 machines a job took 222 s with this and other changes, and 260 s on the same hosts without any. That is one run each, and does not tell this change's share.

## The problem

We traced the U(1) job at 16,384 on 24 machines of 8 cores, each with the work that it has [on 96](../testing/one-charge-on-96-machines.md). All gates were in double precision, so no block could be sent shorter. A layer took 20 s:

| | Until the first step | Merge | Square | Reduce | Waiting for the choice | Find, and write |
|---|---|---|---|---|---|---|
| Seconds of one slice | 2 to 3.5 | 3 | 2 | 5 to 7 | 1 to 2, and up to 7 for quick parts | 4 to 5 |

The owner dealt within 0.03 s, and rows crossed at 1.7 Gbit/s in the median. **The merge was in pieces, but its first piece waited for nearly all blocks.** It needed all of the right ones, and those shared the link with all of the left ones.

## The design

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What is a piece of the merge? | A corner of each product grows, by some rows and then by some columns, up to six times (`components.py`) | Whole rows, with the right blocks asked for first | Every holder sends at once, and each stream's beginning is of use. A slow stream then leaves a fifth of the merge to do, and not all |
| Where does a part that is no slice merge its pieces? | In its own matrices | In a buffer, from which it took them | It saves a copy, and serves parts of several large components too |
| What does a weighed part do? | It finds the vectors of 90% of the states that it is likely to keep (`sheaves.py`) | Waiting for the choice | A vector's bits do not depend on how many are kept, if no cluster of values spans the end of its *sheaf* |
| What if fewer are kept, or early vectors cannot be found? | A whole part uses those up to the last clear gap. A slice's sheaf is void, and its states are dealt again | Failing the try | That would change the route, and so the bits |
| Which slice writes which states? | The owner gives each the next sheaf when it asks. It chooses once one slice of each component is weighed | Equal shares | Each slice has the whole reduction. The early choice alone [had gained 1%](replayed-layers.md#what-lost-or-was-not-built) |
| How wide is a sheaf? | At least 64 states for each thread | Narrower ones, which end more evenly | Of a component of side 6,400, a vector took 15.3 ms of CPU time in a sheaf of 1,600, 17.3 in one of 800, and 17.7 in one of 416 |
| And if a slice's node has another large part? | It gets no sheaf until that is done | Sharing the cores | Only that node can do the other part. Replayed, this gains up to 2% |
| Where is the memory for early vectors? | In what the order leaves free once the blocks have gone | A larger order | The books stay as they were. Small parts have none, and find nothing early |

Nothing is used by the next gate before its check has passed, so a failed check still costs only its try. Each sheaf is a pair of bundles, so a site has up to three times as many.

## What each change gains

    python -m benchmarks.spread_layers u1 --gbit 2.2 --stream 0.75 --pace 1.4 --machines 5 5 6 --layers 6 --noise 0.17 --seed 21

These are replayed seconds a layer, in the mean of seeds 21 to 23. The first two columns have `--gbit 1.6 --stream 0.55 --pace 1.55`, as on 96 machines. Each row adds to the one before.

| Gbit/s, and `--noise` | 1.6, 0.17 | 1.6, 0.35 | 2.2, 0.17 | 2.2, 0.35 | 100, 0.17 |
|---|---|---|---|---|---|
| At 71eedc1b | 26.5 | 30.7 | 22.4 | 26.1 | 18.8 |
| Slices share their sheaves | 26.1 | 30.1 | 21.8 | 25.0 | 18.8 |
| Early sheaves (7bedf15b) | 25.5 | 28.7 | 21.9 | 24.3 | 17.8 |
| The growing corner, and wider sheaves | 25.3 | 28.2 | 21.3 | 23.6 | 18.6 |
| No sheaf for a busy node (778062be) | **25.2** | **27.9** | **21.1** | **23.9** | **18.3** | 

The replay does not charge for narrow sheaves. Its merge takes 2 s where the real one took 3, so it may undervalue the corner. Its finding takes longer than the real one, so it may overvalue the sheaves.
In single replays with `--noise 0.2` at 1, 2.5 and 10 Gbit/s, Z2 gained 4 to 8%, a dense gate 6 to 13%, and two charges from -2 to 4%. Dealing a U(1) gate takes 28 ms, and not 17.

[The case U](../network/groups.md#what-each-change-gained) was timed in turn on one quiet host, with `--seed 11`. It took 35.2, 30.1 and 30.1 s at 71eedc1b, and 30.5, 29.8 and 30.2 at 853e20a2, with equal digests. **That is no gain, and 27 s is missed.**
Its slices are too narrow for more than one sheaf each. And its 490 s of CPU time are as much as the host's 16 cores have in 30 s, so a wait that is filled slows the thread beside it.

Two more cases were timed in turn, at f9fd4399 and 778062be, also with equal digests. The host was robbed during the first run of all.

| Seconds | Before | After |
|---|---|---|
| `BONDCHAIN_LINK=1,0.2 python -m benchmarks.large_bonds hubbard --qubits 48 --bond 4096 --layers 12 -- --nodes 32 --threads 1` | 29.1, 27.1, 26.3 | 27.1, 26.0, 26.0 |
| `python -m benchmarks.lending hot_region --bond 4096 --layers 8 --nodes 7 --threads 2 --link 1.5,0.2 --only lend --seed 12` | 38.5, 36.0, 35.3 | 37.4, 35.0, 35.3 |

## What lost, or was not built

| Idea | Result |
|---|---|
| A timeline in which slices pool their writing (f1ae8515, reverted) | It cut more slices, and lost 1 to 5%. Beside the rule for busy nodes it was within 2% either way |
| Comparing pieces and waves by the timeline, for each node (e1f596fd) | It doubled the dealing of two charges. A rule replays alike |
| Other values for the dealer's prices of slices, crowding and fetching | None gained 1% |
| Fetching the earlier of a gate's two sites ahead | Not built again. Links of 100 Gbit/s gain 13%, and this would get at most a third of the bytes out of the way |
| A slice that squares the rows of a late one itself | Not built. The gate would still wait for that one's report |

## What stands in the way

**The work of one gate on five machines.** Real slices and whole components each computed for 13 to 17 s of the layer's 20. Two repeated reductions are 12 s of about 90.
In every second layer a gate has two large components and two of half their cost, which five machines cannot share evenly. Replayed at 2.2 Gbit/s, those gates take 20 to 23 s and the others 17 to 18.

**The last part is now a whole one, on real machines.** In five gates that we read, at 99939bb1, slices mostly began within 1.3 s and ended after 18 to 23 s. But in four of them one whole part ended last, after 22 to 26 s.
Two of those waited until 9.5 s for one slow holder, which sent 230 MB to each of three readers, when all other blocks had come in 3 s. A third was receiving 1 GB of gathers beside its blocks.
A bundle has only one holder, so a reader cannot go round it. The dealer takes all links for equal.

## Tests

`tests/mps/spread/test_sheaves.py` holds parts back, guesses too few and too many states, and has equal weights across the ends of sheaves. The simulator harms members while they find early, and between their sheaves (`tests/simulation/test_members.py`).
The fuzzer's `spread_gates` now has narrow sheaves, and passed 581 cases under the sanitisers. The faults of real processes have bonds too small for sheaves.

One test's bound is looser. A part must touch two fifths of what its order books, where it was 1 in 2.2. A component of Z2 in single precision books 109 MiB as before, but touches 43 to 45 and not 47, which sat on that bound. The bound on what it may touch is unchanged.
