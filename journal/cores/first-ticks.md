# A new job's first steps, and the imports before them

This continues [quick-start.md](quick-start.md). The circuit of `make demo` [had become](../testing/cost-of-the-fixes-of-0.4.md) up to 1.08 times as slow as at 37afcbba.

## What we found
The supervisor's imports had hardly grown, with 408 of our modules for 388, and the time that the front process adds did not show. But two older costs did.

- **The leader rested for twelve times each tick's cost, even with nothing else to do.** A job takes a dozen ticks to be admitted, laid out, loaded and ended, and each waited 15 to 45 ms.
  The leader now saves what it does not use of its eighth of the time, up to 50 ms, and spends that while people wait. A busy leader saves nothing, and rests as before.
- **The supervisor imported `httpx`,** for an etcd that one host does not have: 80 ms. And `httpx` imports its own command, with `click` and `rich`: 50 ms, which our command now spares itself.
  The supervisor imports `numpy.ma` in that time, which the first layout used to wait for.

## What it gains
Seconds on a quiet host of 32 virtual cores, three times in turn. The demo's figures are medians of five, and the other jobs had a new seed each time, with equal bits.

| The whole command | 37afcbba | a1cfd528 | Medians' ratio |
|---|---|---|---|
| The circuit of `make demo`, with `--dir` | 2.62, 2.76, 2.62 | 2.58, 2.51, 2.48 | 0.96 |
| ... from its submission to its end, without the gates | 0.27, 0.31, 0.28 | 0.17, 0.14, 0.12 | |
| `lab`, 1,000 qubits at cap 8, 8 nodes of 4 threads | 3.63, 3.81, 3.68 | 3.89, 3.55, 3.36 | 0.96 |
| `lab`, 512 qubits at cap 64, 32 nodes | 4.48, 3.93, 4.24 | 4.40, 3.88, 3.72 | 0.92 |
| The same on one node | 3.47, 3.33, 3.46 | 3.35, 3.07, 2.87 | 0.89 |
| `hotspot`, 1,500 qubits, 100 layers, 32 nodes | 9.49, 8.42, 9.15 | 9.11, 9.04, 8.35 | 0.99 |
| CPU time of a tilted Ising quench, in the caller's process | 0.218, 0.224, 0.217 | 0.222, 0.220, 0.219 | 1.01 |
| ... of a driven one | 0.227, 0.228, 0.227 | 0.274, 0.258, 0.259 | **1.14** |

Most of the gain is the ticks'. With the imports alone, the demo took 2.44, 2.46 and 2.45 s, against 2.69, 2.53 and 2.45 just before them.

**A driven quench still pays 0.03 s,** for reading its drives at many more times. That guards against missed pulses, so we left it.
