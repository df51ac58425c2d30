# A series, from the file to the answer

## The problem

With [local readings](local-reading.md), a series of 1,500 × 200 still took 2.3 times as long as the plain run on 32 cores, and 3.2 times with error bars. Its readings counted only a second of CPU time.
We timed the client's phases, and sampled who held the interpreter's lock in every process (`py-spy --gil`). At cap 16, through Python:

| Phase | Plain | Series | Why |
|---|---|---|---|
| Compiling, and starting the cluster | 1.2 s | 1.2 s | |
| The gates | 0.9 s | 2.7 s | 0.3 s to take rows from the loop one by one, and 0.3 s to make the points. But up to 32 threads made points at once, so every thread that came back from its gates queued behind them |
| The result | 0.02 s | 1.0 s | A child builds it, and took 0.5 s to import after the run had ended |

With error bars, every site of every point went to Python as a view, to be matched with its neighbours there. A series of up to 32 points did so even for single qubits, each site in a piece of its own.
The command line also fetched the first points while the run went on, which cost another child, and held up the last fetch.

## What changed

- **The loop reads pairs too** (`kernel/series.c`). The first of two sites waits at their bond, and the thread that brings the second reads both. One whose partner is read outside the loop goes to Python as before.
  No lock is needed, since that way out is always right. We first wanted to match pairs only within a tile, which needs no shared state, but a tile at cap 64 has five sites.
- **Findings come once in a tick,** on sheets of 16 KiB, and no longer after each stay of each thread.
- **One task makes many points.** They are all Python's, so more threads gain nothing.
- **The child that builds the result starts early,** once somebody asks for the status of a long series.
- **The command line fetches no points in its first three seconds.**

A bug on the way, which a test of the loop's bits caught: a gate adds to its right site's totals before it replaces that site, so reading the old value afterwards gave the next gate's probes.

## What each gained

Seconds through Python on 32 cores, in single runs:

| | Cap 2 | Cap 16 | Error bars | 2,000 points of 20 qubits |
|---|---|---|---|---|
| The plain run | 2.2 | 2.3 | 2.1 | 1.5 |
| Before | 4.6 | 5.0 | 7.1 | 6.1 |
| Pairs in the loop, findings by ticks, and the early child | 3.4 | 4.0 | 4.6 | 3.2 |
| ... and many points in one task | | 3.4, 4.0 | 4.5, 4.6 | 2.6 |
| ... and stays of 80 ms for 20 | | 3.5, 3.4 | 4.1, 4.1 | |

The first three rows checked their values, and so did the 2.6. The other figures come from a script that did not, on a noisier host. It left out compiling, for which we have added 0.4 and 0.2 s.
The longer stays also took the gates of 1,500 × 1,000 `disordered` from 3.1 and 3.2 s to 2.9 and 2.8. So a node's stays now grow with its threads, from 8 on.
Calling back 96 sites in a tick for 256 gained a tenth more in three of four runs, but would make reports older, so we left it. A shorter switch interval of the interpreter gained nothing.

**What is in the way.** A point takes 0.17 ms, or 1.1 ms for 1,500 qubits and 2.6 ms with probes, all under one interpreter, and about three times that again until the client has it.
Points are dictionaries and lists of Python's floats at each of those stages. Arrays would need a new format for saved points.

## Whole jobs

These are the seconds of `python -m benchmarks.series --seed 11` at e323e4e1, in three rounds on 32 virtual cores of an AMD EPYC. The shared cluster is two nodes on that host.

| Case | Through | Plain | Series |
|---|---|---|---|
| `cap-2` | Python | 1.94, 1.99, 1.68 | 3.45, 3.38, 3.07 |
| | The command line | 2.18, 2.19, 2.06 | 4.15, 3.97, 3.60 |
| | A cluster | 2.10, 1.97, 2.06 | 3.20, 3.46, 3.54 |
| `cap-16` | Python | 2.54, 2.46, 2.13 | 4.06, 3.51, 3.80 |
| | The command line | 2.51, 2.91, 2.63 | 4.79, 3.95, 3.96 |
| | A cluster | 2.24, 2.08, 2.47 | 3.56, 4.48, 3.98 |
| `bars` | Python | 2.09, 2.21, 2.17 | 4.46, 5.21, 4.49 |
| | The command line | 2.31, 2.49, 2.34 | 5.27, 5.37, 5.23 |
| | A cluster | 1.58, 1.56, 1.58 | 2.99, 3.17, 3.14 |
| `disordered` | Python | 31.22, 29.30, 31.46 | 41.67, 39.21, 40.55 |

Of the 9 to 10 s that the long series adds, 5 to 6 are in the gates' phase, and about 4 lie outside compiling, gates and reading. At caps 2 and 16 on one node, 0.8 to 1.2 s pass in the last reading's phase, for 0.1 in the plain run.
Our limit on a round's time cut off `hop` each time. Only Aer's part of it ended, in 2.07 and 1.98 s, which is less than the 2.5 s that we had seen before.

## In the caller's process

What was left was spread thinly: the node's interpreter spent 0.45 s placing sites again, 0.2 s on points and 0.14 s taking rows, and the result 0.35 s. So we looked for the jobs that need none of that.
A short job already ran on the caller's threads, but stopped them at every point, and a large file was never tried there.

| Change | What it gained by itself |
|---|---|
| The horizon rises by half its window of readings, and not by each saved point. A saved point places parked sites again only if they lacked room | With one busy thread, some 20 rises became 8, and the gates took 4.1 s for 4.4. With 32 the window never binds |
| The result's columns come from `zip`, and its child starts at the first point | Cap 16 on one node: 1.53, 1.50 and 1.67 times the plain run, so within the noise |
| The caller's loop reads a series in passing (`readout/in_passing.py`). A large file is tried there if its points would cost a cluster more than its gates | 2,000 points of 20 qubits: 2.9 s to 1.15, on three busy cores |
| ... and a point's cost counts its sites, and such a series gets all threads | 1,500 × 200: 3.5 s to 1.5 at cap 16 |

These are the seconds of `python -m benchmarks.series --seed 12` at 49904dd2, on 32 cores. The host was robbed of 405 core-seconds in the first round, in which `disordered` passed our limit of 90 s for both its runs.

| Case | Through | Plain | Series |
|---|---|---|---|
| `cap-2` | Python | 2.38, 2.16, 2.08 | 1.89, 1.51, 1.31 |
| | The command line | 2.93, 2.86, 2.37 | 2.18, 2.45, 1.88 |
| | A cluster | 2.44, 2.38, 2.24 | 3.47, 3.92, 4.29 |
| `cap-16` | Python | 2.73, 2.26, 2.38 | 1.60, 1.48, 1.52 |
| | The command line | 3.19, 2.76, 2.80 | 2.28, 2.00, 2.04 |
| | A cluster | 2.55, 2.72, 2.08 | 4.82, 4.34, 5.18 |
| `bars` | Python | 2.53, 2.13, 2.22 | 5.03, 4.49, 4.89 |
| | The command line | 2.44, 2.29, 2.51 | 4.73, 5.46, 5.76 |
| | A cluster | 1.65, 1.62, 1.47 | 3.14, 3.76, 3.28 |
| `hop`, where Aer took 2.07, 1.99, 2.12 | Python | 1.38, 1.49, 1.38 | 0.94, 1.04, 1.08 |
| | The command line | 1.41, 1.59, 1.68 | 1.55, 1.48, 1.73 |
| | A cluster | 0.86, 0.87, 0.89 | 1.96, 2.08, 2.42 |
| `disordered` | Python | 28.24, 27.88 | 40.49, 40.42 |

`disordered` was tried in the caller's process too, which cost it some 3 s, as its first layers are cheap. The sites' cost now counts for 2 s at most, so it is not tried. That was not timed again.
The plain runs would be quicker in the caller's process too, so the ratios below 1 flatter the series. Ladders do not read in passing, since a rung may be ended between two points.

## On two nodes

At cap 16 a shared cluster had given 1.61 times the plain run, and later 1.89. **That was no regression.** Six runs of each commit in turn, on 32 cores, gave 1.74 to 2.84 at 3ae8bab2 and 1.46 to 2.32 at 37afcbba, with medians of 1.78 and 1.87.
With error bars they gave 1.89 to 2.44, and 1.95 to 2.30.

The gates' phase takes 2.2 s or more for the plain run's 1.2, and the result 0.4 s. We tried four guesses at 52b93e56. These are the gates' seconds, as the median and range of nine runs, on a host that was robbed of up to 116 core-seconds in a round:

| Variant | Gates |
|---|---|
| None | 3.01 (1.97–3.35) |
| No payload waits for room at the peer | 3.05 (1.91–3.90) |
| A switch interval of 0.5 ms | 4.13 (2.40–6.73) |
| Sites are called back once in 8 ticks, and findings taken once in 3 | 3.01 (2.29–4.56) |
| All of them | 2.75 (1.70–4.34) |

None shows above the noise, so none was kept. A trace then showed the critical path: the cut swings 13 times, and each swing waits for the last. Sites mostly took under 20 ms from the first node to the second, but up to 120 ms the other way.
They queued behind 1,600 messages of findings, 50 MB in all, each of which waited for the first node's interpreter and its lock.

| Change | What it gained by itself |
|---|---|
| The pieces of a local series that leave together share messages of 1 MiB, and go after the sites | In one trace each, on four busy cores: about 200 messages for 1,600, and a median of 22 ms for a site's way to the first node, for 62 |
| The result's rows are encoded many at a time, empty fields are not compacted, and `spread` does without `np.pad` | CPU seconds to write the same bytes: 0.23 for 0.30 to 0.35 at 1,500 × 200, 0.26 for 0.37 to 0.42 with error bars, and 0.12 for 0.18 with 2,000 points |

Neither change has been timed as a whole job on a quiet host, so no gain in the ratios is shown.

**What is in the way** is the first node's interpreter. It makes every point, 0.45 s in all, and takes in the other's findings, beside all that it does in a plain run. Making points on all nodes in turn would share that out.

## The plain run

Its gates had seemed 3 to 7% slower than those of 1ff255f4. With one checkpoint each they were not: 19.7 and 20.6 s against 20.3 and 20.5. With two they took 24.6 against 23.9, and with none 18.5, 20.3 and 20.1.
So a checkpoint of 1,500 sites costs half a second or more, where the interval's model, which knew only bytes, said 0.01 s. It now counts 0.4 ms for each site of a node, and such a run is saved about every minute.

## What the leader and a plan assume

Both set aside a traversal's time and memory for every reading. Once a node says that the run is read locally, a reading counts as 0.2 gates on each bond for 0.5, and as half a copy of the large sites for a whole one.
A plan also adds the time of the points, which one core makes, however many the run has.
