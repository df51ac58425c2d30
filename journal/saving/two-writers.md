# Two machines write a spread site side by side

## The problem
[On 96 machines](../testing/where-the-time-goes.md) a loss cost 80 to 170 s, most of it the checkpoint's age. Each site was gathered (25 s), written (5 s) and then copied whole (up to 60 s), and a commit waited for the slowest of 120 such chains.
The gatherer was fixed by the site's place, so it often held none of the blocks: about 1.75 times the state crossed the links. And any death during a task took the run's members for 15 layers.

## What was built

| Change | Why |
|---|---|
| Two nodes gather a spread site, and each writes the same file (c4be4931) | No copy follows the write. Two holders of half each move one site's bytes |
| The first writer answers for the shard, and the second is only a hope | No step of a checkpoint changed. If the second is short of memory, fails, is late or writes other bytes, the file is copied as before |
| The plan lists each node's partners: another rack, or a name a third of the ring away | The nodes know the holders, and only the leader the racks. If no two holders are so far apart, the second writer is in another group, and 1.5 sites' bytes cross |
| A gather asks for 64 MB at a time, and for nothing while its next gate's blocks come in (4dfd6303) | Only senders had an order of urgency. A receiver shared its link evenly between its mate's gather and the next gate |
| After a loss, any node that has a large site loads it | Only the header must reach its group, so no node waits for a file |
| Members go only after two failures at one gate (f3f7ab55) | Quarantine already makes them the run's own. A run repeats itself, while chance strikes anywhere |

## What each gained
All of this is simulated, by `python -m tests.simulation.large_losses --groups`. These are calm runs with `--machines 12 --layers 40`, and the percentages are against a run with no checkpoint.

| Seconds of gates | 2 Gbit/s | 1 Gbit/s |
|---|---|---|
| Gather, write and copy | 1,461, 7% | 2,558, 23% |
| Two writers | 1,445, 6% | 2,234, 7% |
| ... and gathers that wait | 1,392, 1.5% | 2,175, 1.8% |
| The same with `--neighbours`, whose second writers are in other groups | Not run | 2,275, 6% |
| ... and with a copy in place of such a writer | Not run | 2,426, 14% |

The model had no order among cargoes, which is why it once gave 18% at 2 Gbit/s. It now sends one cargo at a time, the most urgent. The product has since come to send those of a layer side by side.
It also sent each loaded site whole to its owner. With that fault, a loss cost 56 s at 10 Gbit/s, and not 43.

| `--layers 50`, on 24 machines | 10 Gbit/s | 2 Gbit/s | 1 Gbit/s |
|---|---|---|---|
| No checkpoint; calm | 1,141; 1,146 s | 1,885; 1,927 s | 2,926; 3,301 s |
| Checkpoints cost a calm run | **0.4%** | **2.2%** | 13% |
| Eight losses an hour | 1,244 and 1,307 s | 2,400 and 2,489 s | 6,257 s |
| A loss costs | 43 s, of 6 | 103 s, of 10 | 211 s, of 14 |
| Speed lost | **10%** | **23%** | 47% |

Before these changes, 2 Gbit/s gave 2,072 s calm, and 2,489 and 2,913 s with losses, or 105 s for each. That code also dealt gates otherwise. **So a loss is hardly cheaper there: it is the saving that has become cheap.**
A restart takes 16 s, but a gather that waits for the next gate is committed a layer after its own. Single losses differ by a factor of two, so these few say little about the last digit.
Those groups are pairs whose names are far apart, which the real balancer does not see to. With `--neighbours`, the calm run at 2 Gbit/s took 1,982 s, or 5% more than with no checkpoint.

## On real processes
Twelve nodes with `BONDCHAIN_LINK=1,0.2` ran `grid` on 24 qubits at bond 1,536, with a checkpoint every 2 s. Five were killed while shards were being written, and the digest was that of one node. This was not timed.

On 96 machines, the U(1) job at 16,384 then committed every layer, each 30 to 35 s. Gathers ended 5 to 24 s after their gate, and the commit came 4 s after the last. Before, commits had been up to 86 s apart.
One power loss cost 100 s: gates ran again after 24 s, with all their members. The middle of the chain then took 60 s for its first layer, and we do not know why.

## Wrong guesses, and what was left
- **That fewer bytes would make a calm run cheap.** At 2 Gbit/s they gained one point of seven. The rest was the receiver's link.
- **That gathers should also give way to later gates.** One layer later, or always last, the run took the same time.
- **That quarantine had to end sooner.** Keeping the members made that needless. Eight kills an hour still keep a run in quarantine, where it shares no node. After a real crash, the suspect layers still run whole.
- **At 1 Gbit/s the model's links are full,** and the interval does not know what a checkpoint takes from them. A rule that counts the links' time was not built.
- **Gathering from what the next gate fetches** might save half of the remaining bytes. It was not built.
- **Choosing members whose names are far apart** would gain pairs up to 4% at 1 Gbit/s. Larger groups mostly have such a pair anyway.
- **The first checkpoint after a restart is two layers on,** since cheap sites pass the next one before it is named. Naming it at once would save about 2 s for each loss.
