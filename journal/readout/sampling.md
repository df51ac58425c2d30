# Draw samples in batches that follow one another down the chain

## The problem

A sample is drawn qubit by qubit, each given the ones before. Shot by shot, that is a vector times a matrix at
every site, which leaves a core waiting on memory. And the samples must not depend on where the cuts are.

How random numbers are drawn, and the number of batches, have since changed: see [native-readings.md](native-readings.md#samples).

## The design

A batch of shots is a walk (see [readout.md](readout.md)) that carries one left vector for each shot, so a site
costs two matrix products. One of them is with the true right environment. Leaving that out, as one may in
canonical form, would halve the cost and bias the samples of any truncated state.

Random numbers are seeded by (site, batch, seed), and the batch size depends on the number of shots alone. No
generator's state travels, and a reading that is repeated after a restart draws the same bits.

Character i of a bit string is qubit i, the order of the chain. That is the reverse of Qiskit's.

## How large a batch is

1,000 shots of the `lab` circuit on 1,500 qubits at bond 64, on a shared host. *Path* is the longest dependent
chain of measured step times, which is the wall time with endless cores and free links.

| Shots in a batch | CPU time | Path | Steps |
|---|---|---|---|
| 64 | 6.4 s | 0.8 s | 28,875 |
| **128** | 5.2 s | 1.0 s | 16,875 |
| 256 (commit 1395ba4) | 4.7 s | 1.4 s | 10,875 |
| 1,000 | 4.5 s | 4.1 s | 6,375 |

We pay a tenth more work on one core for a third less waiting on many. Beyond 4,096 shots the batches grow, so
that there are 32 of them, until each has 4,096.

## Beside Aer

`benchmarks/readout.py`, one core, the same circuit. Aer's own clock gave 172 s for 1,000 samples. Our whole final
reading, with all ⟨Z⟩ and the digest, took 5.6 s in that run, with batches of 256. With batches of 128 it took
7.2 s on a busier host.

The test in `tests/readout/test_reading.py` draws 200,001 shots of a hard-truncated state, and applies a χ² test
against the dense state. It also requires that the same test rejects reversed bits, and a 6% bias on one qubit.
