# A ladder as one run, and how a tolerance chooses its caps

*Rungs are now separate runs, and share nothing: see [jobs-and-members.md](../sharing/jobs-and-members.md). The choice of caps still holds.*

## The problem
A researcher knows how right the answer must be, and not which bond cap that takes. In release 0.1 a ladder was several
runs that the client submitted. So a cap could not depend on an earlier result unless the client stayed, the rungs shared
nothing, and a ladder in a folder refused a new cap in its middle, because rungs were keyed by their position.

## One run whose cap changes
Two structures were considered. Only the second was built, so this choice is argued and not measured.

- **A parent with a child run for each cap.** Rungs could go side by side. But cancel, delete, suspend, status, history, quotas,
  the queue and the dashboard would each need a case for parents, and a shared checkpoint would belong to two runs.
- **One run whose inputs name the present cap.** All of those work unchanged. Changing the cap is one commit, after which
  the run gets a new run controller, as it does from a new leader. The price is that the rungs go in turn: on a cluster with idle
  nodes, half the cap no longer hides beside the whole. A sweep of many circuits will need its own structure.

The policy is a pure function of saved points, and always walks up from the first cap. That one property gives four things:
a leader that judges late decides as the reference does; a new leader needs no state; a rung whose points are lost is simply
asked for again; and a run can be extended with more caps or a smaller tolerance, since old rungs are only a cache.
A cap that was run by itself has no probes, so a ladder whose bars would rest on it is refused. Running that cap again would cost as much as
a new run, and would throw away a saved result.
The verdict is also stored, so that fetching a result does not repeat floating-point decisions on another machine.

## Sharing layers without changing bits
Which checkpoints exist depends on timing, so a rung may start from an earlier rung's only if that changes no bit. We first
meant to share until a bond reaches the cap. Reading the kernel showed that this is wrong: it computes only the weights up to
the cap one by one, and guesses at single precision from the cap, so a cap can change bits before it cuts anything. A cap plays
no part while twice the smaller outer bond of every gate is within it. Sites tally that (`same_from_cap`), and the leader
keeps the newest such checkpoint besides its usual two. So rungs share only while bonds are at most **half** the smaller cap.
That saves a whole rung when the cap is generous, and a calm beginning, but little in a quench. Sharing the rest needs a
kernel whose bits do not depend on a cap that cuts nothing.

## Choosing the next cap
Bars are taken only from a rung of 3/8 to 3/4 of the cap, so steps are between a third and a doubling. The policies ran on the
same circuits (the tuning families of the error bars, tolerances from 3e-5 to 1e-2, caps to 256). Figures are geometric means
against plain doubling: of measured CPU time, and of the sum of cap^2.5, which stands in for large caps and is a projection.

| The log of the discarded weight is extrapolated along | If the likely cap is beyond a doubling | Runs | CPU time | Σ cap^2.5 |
|---|---|---|---|---|
| the log of the cap (commit 2a4af0b) | step to half of it | 42 | 1.15 | 0.93 |
| the cap | step to half of it | 42 | 1.09 | 0.90 |
| its square root | step to half of it | 42 | 1.01 | 0.90 |
| the same, giving up only where no bar is possible | step to half of it | 42 | 1.04 | 0.90 |
| its square root | step to half of it | 19 | 0.98 | 0.82 |
| its square root | step there, up to 2.5 times | 19 | 0.89 | 0.78 |
| **its square root** | **double** | 19 | **0.87** | **0.74** |

The 19 are other circuits than the 42, and leave out runs that missed their tolerance or had just given up a rung, where the
policies hardly differ. Both samples are small. The first design was slower than doubling: a power law overestimates the cap,
as the weight falls ever faster, and a carefully placed stepping stone was often one rung more.

**Giving up** gained about 3%. A rung that misses the tolerance is still needed for the next one's bars, so it is dropped only when
its bars are sure to be withheld, or look 30 times too wide. Those rungs are the cheap ones. We had expected more.

## What it does on fresh circuits
`benchmarks/tolerance.py`, seeds 101 to 103, after the policy was fixed: 621 runs on about 52 circuits of 23 families, 20 qubits
against state vectors and 40 against free fermions, tolerances from 1e-5 to 0.05, caps to 256. The families are those of the error
bars, the ones they were tuned on included, and twelve runs share each circuit, so the trials are not independent.

Of 553 runs that claimed success, **552 had met their tolerance**. The other was a sum, 1.4 times over. Of the 68 that reached the
limit and did not claim it, 15 were within it all the same. The costs are in [accuracy.md](../../docs/accuracy.md#a-tolerance): about 3.7
times one run at the smallest cap that would have been enough. Where that cap was 64 or more, the last cap was 1.4 times it, because
a bar is several times the true error, and the last rung took 55% of the time of all whole rungs.

Those figures are of the first rule for error bars. With [the present one](error-bars.md#errors-that-both-caps-share), on seeds 201 to 204, 362 of 363 claims
were met, and the other was 1.08 times over. The costs in accuracy.md are from these runs, and have hardly changed. The policy itself still goes by the weight
discarded near the observables, and not by what has travelled there. That can make it choose a poor next cap, but only the bars decide what is met.

## Tests
Simulator seeds from 10¹⁵ on run only ladders. The observer holds every rung, and all that it takes over, against a run at that
cap alone. `tests/faults/scenes/test_ladders.py` kills a real leader just before and just after it commits a change of cap, with no client there.
