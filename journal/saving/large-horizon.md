# A site that is too large to be retained waits at a horizon of its own

## The problem
`benchmarks/cluster/large_sites.py` saved once in 200 s, although it asked for a checkpoint every second. With layers of 30 s and eight lost machines an hour,
a loss may cost 112 s if the job is to keep three quarters of its speed. So a checkpoint is needed every few layers.

## The cause
We suspected misses, and the layer that is named. But a simulated chain whose gates all cost the same was saved every two or three layers. The fault showed once a part of the chain had cheaper gates.
Those sites run on to the horizon, and as large sites are not retained, a checkpoint must be named ahead of them. The horizon is at least 8 layers ahead. It also never falls, and
while bonds are small it may get 128 ahead, which is most of such a circuit.

## The options
| Way | Verdict |
|---|---|
| A nearer horizon once sites are large | Not built. It has been granted by then |
| A nearer horizon whenever the cap is large | Not built. Quick layers need a lead of a second, which is again the whole circuit |
| Retain large sites too | Not built. That is a state in memory for each layer of lead |
| **A second horizon, which may fall, only for sites that are not retained** | Small sites run ahead as before. A large one that waits gives the checkpoint its present value, which takes no memory |

A least lead of three layers instead of two gained nothing: 1,210 s against 1,214 s undisturbed, and 1,492 s against 1,451 s with three losses, on 12 machines over 40 layers.
There the old rule took 1,130 s undisturbed, and we feared a cost of 7%. But each run had drawn its own times for the gates. With the same times, as below, there was no difference.

## Simulated
`python -m tests.simulation.large_losses --run-ahead 128` has 24 machines of one thread, 92 GiB and 60 layers of about 30 s. Each row has one seed.

| Chain and rule | Layers between checkpoints | Mean unsaved layers | Undisturbed | Eight losses an hour | Speed lost |
|---|---|---|---|---|---|
| Outer thirds four times as quick, old rule | 11 to 14 | 10.7 | 1,741 s | Not done when we stopped the simulator after 200 s | |
| The same, new rule | 3 or 4 | 3.9 | 1,741 s | 2,272 s | 23% |
| All gates alike, new rule | 3 or 4 | 3.0 | 1,795 s | 2,279 s | 21% |

The model is kind. A node writes its shards side by side at 125 MB/s each, and loads them from its own disk in no time. Copies cross at 2 Gbit/s and sites at 10, and a new machine joins at once.
What remains is mostly the time to write and copy a checkpoint, and the default interval of 100 s.

## On real processes
These were single runs on two shared cores, with the new rule only. Hubbard on 28 qubits at bond 8,192, on two nodes with `--checkpoint-every 1`, saved 13 times in 53 s, about every 20 gates, and no checkpoint failed.

On three separate machines, one got notice while gates of seconds were under way. It owned no sites after 0.5 s, and had ended after 2.6 s, with no rollback.

The warning that checkpoints will not fit did not come at first, on 200 qubits with a cap of 2,048. A few sites had run ahead to the cap while the rest were at 256, so the widest bond foretold no growth.
The leader now scales by the median bond too, and the warning came after 3 s.

## The rule, as of release 0.4

A checkpoint needs all sites at one layer, but cheap sites may be `--run-ahead` layers ahead of the slowest. So nodes keep some old values of those sites.
A site that has over 32 MiB, and over a sixteenth of a node's room for old values, is held back instead. It gets only as far ahead as the slowest can make up in a quarter of `--max-unsaved`,
or in `--checkpoint-every` if that is less, but it may always be two layers ahead. Such a run names its next checkpoint while the last is still pending, so that every layer can be saved.
