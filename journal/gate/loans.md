# One gate in parts that any machine can compute

[Spread gates](spread-gates.md) have replaced this code, whose last commit is 2092df1c.

**The problem.** A narrow chain or a hot spot has 6 to 45 large gates at a time, and a gate ran on one machine. So most of 96 machines stood idle, however the cuts moved.
This entry is about the arithmetic of lending (`mps/loans/`, `kernel/loan.c`, `kernel/script.c`): what a part is, how it keeps the whole gate's bits, and what one gate gains.

Unless they are called local, figures are medians of three runs of `benchmarks/lent_gate.py` on one quiet host of 32 virtual EPYC cores with AVX2. A machine is a process with 4 of them,
and the owner's link is paced to 10 Gbit/s, without TLS. Sites are random, with the sectors of a long quench. Each run compared the lent gate's bits with the whole gate's.

## The design

A gate goes in *rounds*, in which each *part* takes one pure *step*. The nodes know a step only by its cost, its bytes and its memory. So a second try in double precision,
or the products of a dense gate, are just further rounds to them.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What is sent | The old sites' blocks that reach the part. The lender merges | The merged matrix, as in our prototype | The owner would do all merging, a seventh of the gate, before lenders could begin, and hold four sites more. The price is up to twice the bytes out, as a block reaches two components, and about 7% more products with U(1) |
| A part's code | A gate whose plan has fewer components, and which owns its scratch between calls | A second driver | Turns, memory, threads and the watch come with it. Locally, all parts together took the whole gate's CPU time, within the noise of a tenth |
| The owner's code | The ordinary gate, run again from its start with a *script* of the answers so far | The choice of precision, routes and totals once more in Python | Those rules decide bits, and they change. Mixed precision came soon after, and its try needed one more number in the script |
| A lost part | Any step can begin afresh from the blocks | Keeping every matrix at the owner | No memory, and one cure for every fault |
| A part fails the gate's check | The owner repeats the cheapest such part, and then lends the next try | Believing the lender; running the gate whole | A faulty lender could change the route, and so the bits. And healthy gates fail in single precision now and then |

## The check at the owner

The owner has no merged matrix. It takes the gate's own probe through the old blocks instead, which also checks the lender's merge and the new left blocks.
An answer also names the weights that it rests on. Without that, wrong weights could reach a site if another machine then wrote the part correctly.

| Error, in the gate's tolerances | Outcome |
|---|---|
| Under 2 | Accepted |
| 2 to 100 | The gate is in doubt, and runs whole |
| More, or a wrong checksum, size or step | Refused |

Locally, four circuits of 20 and 22 qubits with caps of 256 to 640 had each of their 1,408 gates lent, once by default and once with mixed precision. None was in doubt, and the largest error was 0.16 tolerances.

**What it cannot see,** if a lender miscomputes and then makes a right checksum: errors below the tolerance, and consistent wrong weights for states that are not kept.

**A wrong guess.** Only the owner can probe all slices of a component together, and it rounds otherwise than the kernel. We asked for half the tolerance. But in single precision the true error
grows with the root of the bond: the owner found 0.29 tolerances at a dense bond of 2,048 and 0.40 at 4,096, where the kernel finds 0.33 and 0.45. So every such gate at 8,192 would have been done twice.
The limit is now 0.75. By the same law, that is reached near a dense bond of 14,000, and the whole gate's own limit near 20,000.

**The margin did not cover the kernel's own rounding.** Of 478 gates with flat, stepped, steep or ill-conditioned spectra, none came near the limit or had other bits when lent. But where few states were kept,
the kernel's probe found up to 2.7 times the owner's error. It added all rows to one sum of floats, and equal rows round alike. With 2,400 of those and a cap of 8, it found 1.27 tolerances and the owner 0.06,
so the lent gate stood in single precision and the whole one did not. The probe now sums 64 rows at a time (`add_rows` in `kernel/passes.c`), and all six such gates agree. We know of no circuit that led there.
The margin is still evidence, and no proof.

## Components

The *roofline* is the costliest part's share of the whole gate's time, plus the wire's time for the costliest lent part, out and back.

| Gate, in double | Whole | Costliest part | MiB out, back | Roofline | 2 machines | 4 | 8 | 8, with a link of 1,000 Gbit/s |
|---|---|---|---|---|---|---|---|---|
| U(1), 4,096 | 3.3 s | 40% | 258, 132 | 2.2 | 1.42 (1.32-1.60) | 1.68 (1.64-1.72) | 1.73 (1.64-1.78) | 1.85 (1.73-1.99) |
| Two charges, 8,192 | 1.6 s | 24% | 287, 170 | 3.6 | 1.38 (1.32-1.45) | 1.82 (1.77-2.03) | 2.08 (2.00-2.10) | 2.16 (2.13-2.36) |

That is 78% and 58% of the roofline. We had expected the link to be the gap, but a free link gains only 4 to 7%. Two other things are:

- **The machines share a host.** Independent dense gates took 1.23 times the CPU time with 16 cores busy as with 4, and 1.45 times with 32 (`benchmarks/gate.py --apart`).
  The slowest of 16 took 1.6 times as long, and a round waits for its slowest step. We have not measured separate machines.
- **Handling.** Locally, for U(1) with all parts lent: the plan 1 ms, requests 70 ms, and answers 114 ms, of which the probe is 66 and the copy 26. That is 3% of the gate's CPU time,
  but about 0.1 s of it lies before or after the costliest lent part, on one thread.

Blocks go as views of the sites wherever a whole sector is needed. They go in single precision if the site or the try is in that, which halves the bytes.

Two ideas were costed and not built:

| Idea | The most that it could gain | Why not |
|---|---|---|
| Compute while a request still arrives | What the free link gains: 4 to 7% | A step would no longer be a function of whole, checked bytes. One part's request already crosses while another part computes |
| Send new blocks straight to the next gate's lenders | For U(1): the answer's 0.05 s, the handling's 0.1 s, and 0.09 s if the site changes owner, of 1.85 s. So 8 to 13% | The next lender still takes in the same bytes. A site would lie on several lenders before anyone had checked it, and losing one would cost earlier gates as well |

## Slices of one component

A dense gate is one component, and Z2 has two. Their products are cut into *slices*: rows of the merge, rows of the Gram matrix, and strips of 32 vectors for the way back and the left site.
Strips are dealt out in turn, since light vectors take longest. **Every slice repeats the reduction.** That wastes cores which would be idle, whereas sending the reflectors would put two more sites
for each lender on the owner's link. Sharing the reduction itself would take an exchange for each of its 128 panels at bond 4,096.

| Gate, in single | Slices share | Machines used | Whole, s | Lent, s | Gain | Bound with a free link | MiB out, back |
|---|---|---|---|---|---|---|---|
| Dense, 2,048 | The vectors | 3 | 4.8 | 4.7 | 1.04 (0.97-1.06) | 1.42 | 256, 84 |
| | And the Gram matrix | 3 | | 4.3 | 1.12 (1.09-1.17) | 1.64 | 341, 126 |
| | And the merge | 3 | | 4.0 | 1.20 (1.18-1.20) | 1.95 | 429, 206 |
| **Dense, 4,096** | All | 4 | 34.9 | 23.1 | **1.51** (1.23-1.59) | 2.25 | 2,688, 960 |
| Z2, 4,096 | No slices | 2 | 9.1 | 6.1 | 1.48 (1.44-1.60) | 2.00 | 256, 128 |
| | All | 4 | | 5.9 | 1.54 (1.47-1.65) | 3.25 | 864, 480 |
| Z2, 6,144 | No slices | 2 | 28.1 | 18.3 | 1.56 (1.48-1.56) | 2.00 | 576, 287 |
| | All | 4 | | 15.3 | 1.83 (1.73-1.96) | 3.25 | 1,944, 1,080 |

At dense 4,096 the rounds took 2.6, 2.8, 12.6 and 5.4 s, so the reduction is now over half. With 2.7 s of wire, the roofline is 1.9.

**Slices stay.** The bar was a gain of 1.4, and the dense gate of the target passes it in the median, though one run of three did not. Smaller gates do not pass it, and Z2 at 6,144 gains only 1.2
beyond its components. Z2 at 8,192 was not measured. `mps/loans/slicing.py` chooses the slices for each gate from a model of the rounds.

## Fuzzing

`lent_gates` draws pairs with any blocks, spectrum, precision, cutoff and rule, takes each step in any place on any threads, and loses parts between steps. `damaged_loans` forges one field
or byte of a parcel, with a right checksum. Locally, 3,215 and 6,089 cases passed, and 783 and 1,975 more under the sanitisers.

AddressSanitizer could not see into the pages that the kernel maps itself. Under it, scratch memory is now closed until it is taken, a closed cache line follows each array, and a large tensor's pages
are closed beyond its end (`kernel/kernel.h`). A planted overrun of one double in `tridiagonalise` was found by the fourth case. The real code had none in 14,000 cases of the kernel's other targets.
It still misses an overrun within an array's last cache line, or from a matrix's real parts into its imaginary ones. The ordinary build has no fences.
