# Gates by blocks, with no charge ever named

## The problem

Much of what researchers run conserves a charge: Sz in Heisenberg and fSim chains, parity in kicked Ising. Four fifths
of a U(1) tensor are then zero, and release 0.1 multiplied them all. On one core TeNPy with `conserve='Sz'` was 5.9 times
as fast as we were at bond 256. The dense gate also let rounding break the symmetry.

## The design

A tensor holds sectors and the blocks between them (`mps/tensor.py`). A gate joins strips of rows to strips of columns
wherever two blocks meet and its own matrix is not zero. Each connected component is factorised alone, all are truncated
together, and each becomes a sector of the new bond (`kernel/blocks.c`, `kernel/gate.c`; `mps/update.py` in NumPy).

| Choice | Against | Why |
|---|---|---|
| Components of a pattern | Charges on the legs, as in TeNPy | U(1), Z2 and their flipped and staggered forms are one case. A gate that breaks the symmetry joins all components and needs no special code. It stays a pure function of two sites. Argued, not built both ways |
| A table in the tensor | Scanning dense arrays for zeros | An early prototype scanned. Its sites stayed dense in memory, on the wire and on disk, and it lost 12% at bond 16 and 70% at bond 4 |
| Entries in the dense order | Block after block | A tensor with no symmetry is then stored exactly as before, and NumPy reads any other with one boolean mask |
| One gate for both cases | A dense gate beside the one by blocks | One mechanism. It cost up to 16% at small bonds at first, which the next section wins back |
| Only zeros of the table and the gate count | Also entries that happen to be 0 | No pass over the data. But a shard must then keep a block that is zero by chance, or a restart would change bits |

The kernel rounds nothing to zero. It is the compiler's job to turn the rounding of fused gates into exact zeros, as only
it can see how much that adds up to. Of equal Schmidt values in different components, the earlier component's is kept.

Components are tasks for threads, also where a cutoff below 1e-14 calls for LAPACK's SVD, which goes by components too.

## Small bonds

A U(1) gate at bond 8 has components of about 1, 4, 6, 4 and 1 rows, and the Gram route has a fixed cost for each.
The table gives the speed against 0.1 after each attempt: chains of 100 qubits at the cap, one core of a busy AMD EPYC,
old and new in turn, the median of the ratios. Differences of 0.03 are noise.

| Step | No symmetry, bond 3 | 4 | 8 | 16 | Z2, bond 4 | 8 | U(1), bond 4 | 8 |
|---|---|---|---|---|---|---|---|---|
| Components, with Jacobi's rotations up to 5 rows (b9fba33) | 0.84 | 0.85 | 0.89 | 0.92 | 0.86 | 0.87 | 1.01 | 0.94 |
| Products of small matrices without packing | 0.90 | 0.94 | 0.98 | 1.01 | 0.96 | 1.00 | 1.17 | 1.14 |
| Rotations that update their weights, in an order that overlaps; up to 6 rows for now | 0.93 | 0.95 | 0.98 | 0.99 | 1.03 | 1.00 | 1.23 | 1.11 |
| One pass of the gate over each tile, not sixteen (2a3ceea) | 0.95 | 0.95 | 0.99 | 0.96 | 1.02 | 1.05 | | |
| Fetching the next gate's matrix ahead | 0.97 | 0.97 | | 1.01 | 1.02 | 0.99 | | |

The search for eigenvalues now halves the range of exponents. That gained about 10% on weakly entangled chains, whose
weights span many decades, and nothing on flat spectra. Direct products up to a side of 128, in place of 48, lost 4% at bond 64.

A wrong guess: the profile put 6% of a tiny gate in finding components, and we took that for the union-find. More than half
of it was one cache miss on the gate's matrix, which 0.1 had paid elsewhere.

## What it gains

One core of an otherwise idle AMD EPYC at 97fd0e0, where other cores ran the other rows. No Intel machine was measured.

**Against 0.1.** The mean gate of a chain at the cap (100 qubits up to bond 16, 40 up to 64, then 28), with the two kernels
in turn on one core: the median of three runs, with `--precision double`, and in brackets by default.

| Random gates with | Bond 1 | 2 | 3 | 4 | 8 | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|---|---|---|---|---|
| U(1) | 1.35× | 1.33 | 1.26 | 1.23 | 1.27 | 1.63 | 2.3 | 4.2 (4.3) | 7.7 | 11.7 (17) |
| Z2 | 1.35× | 1.17 | 1.10 | 1.02 | 1.26 | 1.66 | 1.9 | 2.5 (3.4) | 3.2 | 3.6 (6.1) |
| No symmetry | 1.21× | 1.10 | 0.90 | 0.99 | 0.99 | 0.99 | 0.95 | 0.97 (1.45) | 0.98 | 1.00 (1.65) |

The 0.90 showed that rotations lose on a full 6 × 6 matrix, so they now stop at 5 rows. On the busy machine bond 3 then
read 0.95 and 0.96. That and bond 32 are right at the 5% that we allow ourselves.

**Against TeNPy** with `conserve='Sz'`: whole circuits of 26 qubits (30 at bond 128), cutoff 1e-14 on both sides, the median
of three fresh seeds. Each cell is how many times as fast we are, by default and with `--precision double`.

| Circuit | TeNPy's update | Bond 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|---|
| `heisenberg`, 60 layers | SVD | 12.9, 11.0 | 5.7, 5.6 | 3.8, 3.3 | 2.7, 2.4 |
| | QR | 15.8, 14.5 | 7.1, 6.3 | 3.8, 3.2 | 2.6, 2.4 |
| `fsim`, 20 layers | SVD | 12.7, 13.4 | 8.3, 5.8 | 4.5, 3.3 | 2.8, 2.4 |
| | QR | 15.6, 14.7 | 7.5, 5.2 | 2.9, 2.0 | **1.4, 1.0** |

    python benchmarks/kernel.py peers --workload fsim --layers 20 --bonds 128 256 512 1024 --cutoff 1e-14 --peers bondchain-double tenpy tenpy-qr

We wanted twice TeNPy's faster update everywhere, and miss that on `fsim` at 1,024. But the QR update does not give the same
answer there: its ⟨Z⟩ differ from ours by 0.02 to 0.05, while those of TeNPy's SVD agree with ours to 3e-7. With TeNPy's SVD
the gap narrows at large bonds, where its overhead in Python no longer counts.

## What it costs in accuracy: nothing that we could find

True infidelity against a state vector of 18 qubits (`benchmarks/kernel.py fidelity`). All eleven cases have the same
bonds as in 0.1, and the same infidelity to five digits or more. These are the symmetric ones:

| Circuit | Layers | Cap | 0.1 | By blocks |
|---|---|---|---|---|
| `heisenberg` | 60 | 32 | 0.709928 | 0.709928 |
| `heisenberg`, cutoff 1e-10 | 30 | 256 | 1.93905e-07 | 1.93905e-07 |
| `heisenberg`, cutoff 0 | 30 | 256 | 1.87598e-07 | 1.87598e-07 |
| `fsim` | 14 | 64 | 0.26928 | 0.26928 |
| `fsim` | 14 | 256 | 0.00283033 | 0.00283033 |

The worst error of ⟨Z⟩ against free fermions (`hopping`, 1,000 qubits, 24 layers, seed 77, cutoff 1e-28, one run):

| Cap | 0.1 | By blocks | Gates, 0.1 | By blocks |
|---|---|---|---|---|
| 64 | 0.0356537165 | 0.0356537165 | 21 s | 4.4 s |
| 128 | 0.0003771064 | 0.0003771064 | 157 s | 17 s |

## Memory and checkpoints

States of 26 qubits at bond 1,024, as shards. In memory they are 0.1 MiB smaller.

| | Dense, as in 0.1 | By blocks, `--precision double` | By blocks, by default |
|---|---|---|---|
| `heisenberg`, 60 layers | 233 MiB | 48 MiB | 34 MiB |
| `fsim`, 20 layers | 232 MiB | 48 MiB | 34 MiB |

A task still declares the scratch memory of a dense gate, because the next gate may be the one that breaks the symmetry.

## One number for the cost

A node reports each site's *fill*, the share of its entries that are stored. For sectors with shares fᵢ of the bond, the fill
is about Σ fᵢ² and the cubic work goes as Σ fᵢ³, which is near the fill's square. Scaling the quadratic term by the fill
itself made U(1) gates at bonds 16 to 64 look twice as cheap as they are. Its root fits:

| Dense gate / U(1) gate, at bond | 16 | 64 | 128 | 256 | 512 |
|---|---|---|---|---|---|
| Measured | 1.4 | 5.4 | 8.9 | 13 | 21 |
| `mps/cost.py` | 2.5 | 6.2 | 8.9 | 13 | 17 |

## What is left

- Every component finds all of its eigenvalues, though about half are cut. That search is 11% of a U(1) gate at bond 128.
- A start state given as dense tensors has one sector on each bond, even if its zeros show a symmetry. A product state and
  a state that a run saved keep theirs.
- The tables, the components, the rotations and the direct products took about 500 lines of C, where we had planned 290.
