# Batches of small gates, and where a node's memory went

*Batches are superseded by [tiles](tiles.md).*

Threads now also [share a long row](default-shape.md) of small gates, and sites travel over [streams](../network/exchange.md) and not over ZeroMQ.

## The problem
Deciding costs a node about 0.1 ms a task in Python. The native kernel does a gate at bond 4 in 4 µs and at bond 64 in
0.55 ms, so below bond 128 the node must decide for several gates at once. But a batch also delays the neighbours: a
site that comes over a cut waits for the task under way, and then for its own.

## Options
A task is a row of neighbouring sites and a time budget, and the kernel runs whatever is ready inside it.

- **Six layers deep** (the first rule, at commit 38b28f8): as many sites as can advance six layers in 4 ms. It never
  batched at bond 64, and at bond 8 held a boundary site for 4 ms where a layer takes 0.4.
- **A diamond**: a row of w sites can run about w²/4 gates, so w follows from the budget. The budget is a share of
  the time that one layer takes on this node, and a gate on a cut gets only the shortest.

Efficiency on three 8-core virtual machines, one run on each, `lab` on 7 nodes (the last column on one):

| Rule | Bond 64, 16 sites a node | Bond 32, 47 | Bond 8, 100 | Bond 4, one node |
|---|---|---|---|---|
| Six layers deep | 76, 76, 79% | 80, 75, 77% | 30, 26, 28% | 88, 84, 85% |
| Diamond, always 0.3 ms | 77, 72, 77% | 67, 66, 70% | 41, 37, 43% | 93, 91, 91% |
| Diamond, half a layer | 80, 76, 80% | 76, 75, 75% | 43, 40, 45% | 92, 90, 92% |
| Diamond, one layer | 79, 74, 81% | 76, 74, 81% | 42, 38, 45% | 92, 91, 93% |
| The same, cut gates batched too | 79, 76, 80% | 80, 73, 78% | 43, 37, 44% | 92, 91, 92% |
| Diamond, two layers | 80, 79, 81% | 77, 75, 80% | 43, 37, 41% | 92, 92, 91% |
| Diamond, one layer, at least 1 ms | 82, 76, 82% | 77, 72, 79% | 40, 33, 41% | 93, 90, 91% |

The diamond wins at small bonds, and the rest is within the noise. We took one layer and at least 0.6 ms, and kept cut
gates short, since a real network leaves less slack than loopback.

We had expected batching to lift bond 64 to 90%. It gave two points. Of the rest, the exchange itself is most: ZeroMQ's
thread takes 4.5% of a node's time and the receiving thread 2.7%, and neither depends on how gates are grouped. At
bond 8 a whole layer costs about as much as one exchange. Only sending several sites at once, by a cut that zigzags in
time, would cure that; it is not built.

## Memory
A node should stay within 150 MB, four times its share of the state, and its kernels' work space. At bond 256 with 16
sites it took 355 MB where 300 were allowed, and with every gate different 170 MB where 153 were.

- A task's callback referred to the task. That cycle kept each gate's *input* sites alive until Python's cycle collector
  came by, which counts objects and not bytes. An attempt that had been given up lingered in the same way.
- glibc gave each of a dozen threads its own heap, and sites are made by one thread and freed by another.
- One page of the program for each of 1,500 sites came to 52 MB. Pages are now half as long.

With all three fixed, the same settings peak at 188 MB and 88 MB (on shorter circuits). We did not measure them apart.
