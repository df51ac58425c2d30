# One driver times whole jobs, and the docs are made from its figures

## The problem
Twelve scripts each made a circuit, started a cluster, and printed a table of their own. Only some checked the answer, one could alternate with older
code, and most used seed 0. Their figures were copied by hand into docs/performance.md, and from there into the script that drew the plots.
That page had grown to 260 lines, in which runs of different ages stood side by side.

## What we chose
`python -m benchmarks` runs the cases of one table. A case is a circuit, a cap, and a few *variants*: options, or other simulators, that take turns on the same seed.

| Question | Choice | Why not the other |
|---|---|---|
| How is older code timed? | The driver makes the circuit, and calls that checkout's command line. A variant that it does not know is left out | Running the driver with the old Python needs the old code to have the new circuits |
| How is an answer checked? | By an untimed run with other cuts, whose digest must be equal; or against free fermions | The plain loop is a stronger check, but it has one core: `disordered` has about 700 s of gates. `--reference` asks for it |
| What of other releases, precisions and simulators? | Their distance from the first run's ⟨Z⟩ is recorded, and not judged | A hard-truncated run is chaotic, so rounding alone moves a ⟨Z⟩ by 0.1 |
| What happens to a case's earlier figures? | `--publish` replaces them all | Hosts drift by a factor of two, so runs that did not take turns cannot be compared |

The first lines of `benchmarks/figures.jsonl` were copied from [the old page](earlier-figures.md) and the journal, and not measured again. Some are only medians or
extremes, and say so. Where nobody had noted the commit, we give the parent of the commit that recorded the figure, with a `~`.

## Scripts that are gone
Commit 3ae2a9d has them all, and older entries name them as they were there.

| Script | Now |
|---|---|
| `job`, `whole_job`, `balance`, `separate_machines`, `small_bonds`, `series`, `error_bar_cost`, `kernel peers`, `plot` | Cases of the driver. It does not slow a node down, drain machines, or list a run's stalls, as two of them did |
| `kernel gates`; `recovery`, `leader`, `busy_queue`; `tolerance` | `gate.py`; in `cluster/`; in `calibration/` |
| `kernel fidelity` | Results in [update-rule.md](../gate/update-rule.md). `make accuracy` asks the same of longer runs |
| `compile`, `readout` | Results in [compiling.md](../compiler/compiling.md), [lasting-symmetries.md](../compiler/lasting-symmetries.md), [readout.md](../readout/readout.md), [sampling.md](../readout/sampling.md) and [stretches.md](../readout/stretches.md). The driver records both times for every job |
| `small_runs`, `tiny_runs` | Results in [small-runs.md](../cores/small-runs.md) |
| `transport`, `many_nodes` | Results in [transport.md](../network/transport.md) and [tls.md](../network/tls.md) |
| `store_faults` | Results in [store-lease.md](../surviving/store-lease.md) and [store-guard.md](../surviving/store-guard.md) |
| `unsaved`, `queue_model`, `viewers` | Results in [unsaved-work.md](../saving/unsaved-work.md), [fair-shares.md](../sharing/fair-shares.md) and [dashboard.md](../sharing/dashboard.md) |
