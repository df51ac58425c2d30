# A gate is a pure function of two sites

## The problem

The textbook way to truncate a matrix product state moves one orthogonality centre to each gate. That is one
walker on the whole chain, so 95 of 96 machines would wait. Vidal's form needs no centre, but divides by Schmidt
values, which go down to 1e-7 at the default cutoff.

## The rule

We use Hastings's inverse-free update (2009). With C = gate · (B_i B_i+1), and V the leading right singular
vectors of Λ_left · C, the new sites are C V / norm and V†. Nothing is inverted, only V is needed, and any order
of gates that keeps each site's own order gives the same tensors. The discarded weight, the clock and the history
hash are fields of the site, so they migrate and roll back with it.

## What it costs

Truncating one bond leaves the others only roughly canonical. The study before the design measured true fidelity
at 20 qubits and bond 32:

| Circuit, layers | Local updates | Canonical after every gate | Estimate from the discarded weight |
|---|---|---|---|
| Random, 12 | 0.890 | 0.892 | 0.870 |
| Random, 20 | 0.224 | 0.241 | 0.155 |
| Kicked Ising, 200 | 0.858 | 0.858 | 0.836 |
| Heisenberg, 30 | 0.366 | 0.376 | 0.533 |
| Heisenberg, 50 | 0.156 | 0.167 | 0.258 |

At 100 qubits and up to 600 layers, restoring canonical form in each layer cut the mean error in ⟨Z⟩ by at most
6%, so there is no such sweep. Three things follow:

- The estimate errs both ways. It is not a bound, and is never called one.
- Observables cannot be read from one site (see [readout.md](../readout/readout.md)).
- With a tiny cap, truncations on both sides of a bond can keep parts of the state that do not overlap, and then a
  later gate finds nothing. The first version raised an error there. Now the gate counts all the weight as
  discarded and goes on from |00⟩, and the result says so (see [wiped-out-states.md](../readout/wiped-out-states.md)).

## Which factorisation

Since only V is needed, it can come from the eigenvectors of the Gram matrix, and only the kept half need be
computed. In the study that took 2.6, 14 and 88 ms at bond 64, 128 and 256, against 4.7, 24 and 179 for an SVD.
But the Gram matrix squares the singular values, so rounding blurs shares of the weight near 1e-16. Hence a fixed
ladder (`mps/kernel/split.c`):

1. The Gram matrix, if the cutoff is 1e-14 or more, or if the cap cuts far above the blur.
2. Several Gram matrices, each of what the last has left ([no-lapack.md](no-lapack.md)).
3. Jacobi's rotations, and after that an error.

Each result must pass a probe: one fixed mixture of the vectors is checked for orthonormality and against the
matrix itself, and the kept and discarded weights must add up. That is about 1.5% of a gate at bond 64. It is
there because LAPACK's `zgesdd`, which used to be the second route, once returned factors with a residual of 0.3 and no error, on the matrix in
`tests/mps/data/`. The reference run would have repeated that fault, bit for bit.

The blur must not inflate bonds. Rounding gives a matrix of low rank hundreds of eigenvalues near ±1e-17, and
clamped to zero they would add up towards the cutoff. They keep their signs in the sum instead, and cancel. A test
runs 150 Clifford layers forward and back and finds every bond at 1 again.

## It truncates exactly as an SVD does

From `benchmarks/kernel.py fidelity`: 18 qubits against a state vector, beside the same update with NumPy's SVD.

| 18 qubits | layers | cap | cutoff | 1 - fidelity | sum of bonds | by SVD | sum of bonds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| lab | 12 | 32 | 1e-14 | 0.645795 | 348 | 0.645795 | 348 |
| lab | 16 | 128 | 1e-14 | 0.399494 | 892 | 0.399494 | 892 |
| ising | 60 | 32 | 1e-14 | 0.0204522 | 348 | 0.0204522 | 348 |
| ising | 20 | 256 | 1e-14 | 3.91915e-13 | 808 | 3.91915e-13 | 808 |
| ising | 20 | 256 | 1e-24 | 1.82776e-23 | 1240 | 1.82776e-23 | 1240 |
| heisenberg | 60 | 32 | 1e-14 | 0.709928 | 348 | 0.709928 | 348 |
| heisenberg | 30 | 256 | 1e-10 | 1.93905e-07 | 1266 | 1.93905e-07 | 1266 |
| heisenberg | 30 | 256 | 0.0 | 1.87598e-07 | 1276 | 1.87598e-07 | 1276 |
| hotspot | 60 | 256 | 1e-10 | 5.2191e-10 | 479 | 5.2191e-10 | 479 |

Where the cap cuts through a degenerate level, any choice within the level is as good, and the two differ as two
SVDs would: 0.3062 against 0.3071 for 60 Heisenberg layers on 14 qubits at bond 32.
