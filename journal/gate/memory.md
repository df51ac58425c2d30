# Gates and readings claim what their blocks take

## The problem

In release 0.2 no run got past a bond of about 8,070 on 32 GiB, whatever its symmetry. A gate declared the memory of a
dense pair at full rank. With two charges at 8,192 that was 30 GiB for a gate that used 1, so a run that fitted was failed.
Readings declared dense environments. Error bars and the checks of a start state really did unpack each site.
And a gate's peak was 9 to 10 sites beyond its inputs, because nothing that it had allocated was used twice.

All figures are from a few cores of a Zen 5 that was shared with other work, with a load of two to five times its cores.
Peaks are exact, and times are rough. *Old* is the code of 24e3b521. A *site* is the size of one of the gate's old sites.

## One plan for the claim and the allocation

| Option | Outcome |
|---|---|
| A second formula in Python, which finds the components again | A prototype did this, and let the runs at 8,192 and 16,384 through. But it knew neither a recipe's matrix, nor the precision, nor a fallback, and it can drift from the C |
| Declare the costliest route | A split by levels needs half as much again, and is rare. Argued, not built |
| **The kernel plans, claims, and then allocates by that plan** (`kernel/needs.c`, `system/claims.py`) | Chosen. To declare a task, Python starts the gate with no memory and notes its claim. A fallback claims anew. A component that overruns its part fails, so the plan cannot be too low unnoticed |

A reading's list of products is *rehearsed* on the tables alone, by the code that then makes them. NumPy's parts claim by formula.
Small tasks keep a dense bound, as planning would show in their time: gates up to bond 384, and steps under 32 MiB.

Our first version (commit "Let readings, loads and checks of start states go by blocks") let a task wait for a later claim while it held
its earlier products. With many threads each task could then hold a part, and the last to wait was refused although the run fitted.
We found that by reasoning, and not in a run. Now a task that cannot have a claim at once is given up, waits for the whole, and begins again (`system/reservation.py`).

## A gate in less room

All components must be weighed before any is written, so their matrices (2 sites) and reductions (3 sites) last through the gate.

| Change, each on top of those before | Dense, in sites | By blocks | How we know |
|---|---|---|---|
| Old | 9.1 | 9.2 to 9.8 | Measured |
| The bulges' reflectors lie in the unused half of the Gram matrix, and components share one gap in turns | 8.3 | 7.2 on one thread, 8.8 on four | Measured at dense 800 and U(1) 3,000, which still go this way |
| *In place:* results overwrite what is no longer needed, and the new sites are cut out of the same pages | 6.2 | 4.4 to 6.2 | Measured, below |
| *Twice,* only if memory is short: nothing lasts, and each component is merged and reduced again | No gain | 2.9 to 5.2, in 1.7 times the time | Measured, below |

One gate at the cap, in double precision, on two threads. All three give the same bits.

| Gate | Old: declared / touched | New | With the least memory | Page faults, old / new | Seconds in the system, old / new |
|---|---|---|---|---|---|
| Dense 1,400 | 15.7 / 9.1 | 6.22 / 6.17 | The same | 30,915 / 268 | 0.73 / 0.36 |
| Z2 2,200 | 30.9 / 9.2 | 6.20 / 6.15 | 6.14 / 5.15 | 38,193 / 350 | 0.93 / 0.59 |
| U(1) 4,096 | 94 / 9.8 | 5.41 / 5.38 | 5.15 / 4.51 | 47,313 / 388 | 0.87 / 0.87 |
| 34 sectors, 12,000 | 444 / 9.7 | 4.42 / 4.41 | 3.24 / 2.87 | 86,934 / 706 | 1.77 / 0.71 |

We aimed at 6 sites when dense and 4 by blocks. Four last, and the gap must hold the largest component as if it kept all its states,
because the memory is mapped before that is known. So only gates with many components come near 4. A gate that the cutoff
cuts far below its cap touches less than it has mapped, and there the claim can exceed 1.3 times what is resident.

Touching a fresh GiB took 0.5 to 0.6 s in small pages, 0.05 to 1.7 s in huge ones, and 0.04 s once it was resident. That is why a large gate
reuses its own pages, and why its sites are no longer from `malloc`, which gave them small pages. We rejected a pool that recycles pages with
`mremap`: at 128 GiB it would need more mappings than Linux allows. Gates whose lasting memory is under 192 MiB keep the thread's scratch as before.

Any number of components now run as tasks, the largest first. Before, more than 64 ran one after another.

**Small gates.** Both kernels ran in one process, in turn. The median ratio of new to old was 1.04 at bonds 2 and 4, which is 0.2 µs, and 1.02 at 8.
With U(1) it was 0.99 to 1.03 from 16 to 1,024, and dense 0.98 to 1.02 from 64 to 600. Dense 1,024 gave 0.83 to 1.14 in five tries, which is that host's noise.
The 0.2 µs are spread thinly. Skipping the bound on the new sites in the loop over small gates may win some back, which we did not measure. Keeping the probe of `reweighting.c` on the stack won too little to tell.

## Readings

| Change | Gain |
|---|---|
| The probe of error bars is two products of the kernel, and no longer unpacks both halves | Most of the fall from 8.0 to 2.7 GiB at 4,096, below |
| Entropies group the sectors that an environment joins. One block off the diagonal made the whole bond dense | Not measured by itself |
| A start state is checked a few rows at a time | Under 32 MiB for sites that would take 29 GB each if unpacked |
| A large site keeps its two environments and not its two halves, which each step makes again | A reading keeps 1 state and not 2. It takes up to two more products for each site |
| Gates wait for a reading if it and a second state would fill half of the node | 2 states and not 3, then. It is tested only in the simulator |

We had believed that a short chain keeps only one half of each site at a time. It kept both, because the local reading
begins at the site that the right traversal reaches last. Starting it at every site would keep one half with no further products, but not for stretches or walks.
Claims were 1.00 to 1.11 times what steps touched with error bars and long strings, on U(1) sites of 41 MiB. The tests hold all kinds to 1.3.

## Whole runs

Hubbard quenches with two charges, on five cores. The peak is the node's.

| Run | Old: peak, seconds in the system | New | State digest |
|---|---|---|---|
| 40 qubits at 4,096, with error bars, entropies, shots, a table and a long string | 8.0 GiB, 22 s | 2.7 GiB, 9 s (a) | Equal |
| 40 qubits at 8,192, every Z. The state is 1.7 GiB | 10.6 GiB, 44 s, with no limit | 5.3 GiB, 34 s, under `ulimit -v` of 32 GiB (a) | Equal |
| The same with error bars and a series of four points | 11.9 GiB, 49 s, with no limit and no error bars | 11.3 GiB, 67 s, under `ulimit -v` of 32 GiB | Equal |
| 36 qubits at 16,384, with error bars and that series, and `--memory 32G` | A gate would declare 120 GiB | 19.3 GiB, 143 s (a); 18.1 GiB, 170 s | Equal in both |
| `two_charges`, 40 qubits at 8,192, with `--memory 6G`. The state is 1.3 GiB | Not run | 3.4 GiB. Every Z is within 7e-11 of the exact one | |
| The same on two machines with `--memory 8G`, of which one node was killed | Not run | 2.5 GiB on a node | That of the undisturbed run |

(a) Before large sites kept environments in place of halves (commit "Add Hubbard workloads, and hold claims of memory against real peaks").

**On these short chains, making halves again costs more than it saves.** At 16,384 the readings took 388 s of CPU time in place of 230, and the
peak during the last one did not fall (16.3 GiB against 15.9). Only about eight sites are large there, so the steps under way outweigh what is kept.
We keep the change because what is kept grows with the chain, and the steps do not. That gain was measured only on small sites, in `tests/readout/test_memory.py`.
No bit depends on the choice, so a node could make it by how full it is.

Loading and checking that saved state of 1.3 GiB takes 3.8 s of CPU time. With BLAS free to use its threads it took 89 s, as they spun between the panels.

## `--memory`

Each node gets an equal part, and counts its own resident pages and its workers'. Lending between a host's nodes would need them to see each
other's reservations, and the default is one node. An address limit would be a hard one, but it also counts stacks and pages that are never touched.

## What is left

*[Readings at large bonds](../readout/large-bonds.md) has since dealt with readings, retained layers and short strings.*

- A node holds more than twice its share while gates go on beside a reading, with samples, or with both a checkpoint and retained layers.
  With a series at 8,192 it held about four times the states of both rungs, beside its gates.
  Retained layers are still limited only by 5% of the node's memory: a tighter limit would leave more work unsaved behind a hot spot.
- A run that waits in the queue is still given room to grow as if it were dense, because the leader has not yet opened its program. So are short
  Pauli strings, when it is decided how many go at once. Both cost only time.

## What tasks ask for, as of release 0.4

Every gate, reading and load waits until the memory that it will allocate is free, with 128 MiB and 4% to spare. Small tasks ask for a fixed bound instead:
up to 72 MB for gates on bonds up to 384, and 32 MiB for a step of a reading. A step that grows by many small pieces, as for a density matrix, is measured after every 16 MiB.
While no other task runs, it may use the 128 MiB too.
Further readings of a series may take a tenth of a node's memory, and then the
gates wait for them. Pauli strings and samples take turns likewise.
Other nodes' sites wait until it has room for them, but for 4 MiB on each link.
