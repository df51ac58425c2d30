# The upgrade is tested on clusters that release 0.1 made

Runs that waited under 0.1 [now pause](../bugs/upgrades/a-waiting-run-kept-a-wrong-program.md), as its programs may be wrong.

## The problem
Many changes took care to read what 0.1 had written, but no test had ever started on a cluster that 0.1 had really left. The
operator's guide also promised that whoever switches too early can switch back.

## How to test it

| | For | Against |
|---|---|---|
| Install 0.1 in the test | Both directions can be tried | Needs the git history, a package index and a build, which took 23 s |
| Write old records by hand | Small | It tests what we remember of 0.1 |
| **Keep stopped clusters as archives** | The real bytes, of SQLite and of etcd, with no network | 1.6 MB in the repository. etcd's log fixes its members' addresses, so two such tests on one host take turns |

Only the last was built: `tests/release/`. Each cluster has a finished run with a kept state, four runs under way, a suspended one,
three that wait, and a revoked token. The one on SQLite was killed, and the one on etcd was stopped in order. The finished result must come back
unchanged in every value. The waiting runs are not truncated, so they must agree with 0.1's reference. Each test takes 20 to 35 s on two cores.

## What it found
The way forward worked at the first try. The way back, tried by hand, did not.

- **0.1 crashes on a store to which we have written.** Its `Truncation` refuses unknown fields, and ours has `precision`. Merely taking up an
  unfinished run writes its record again.
- **So a refusal lost work.** `bondchain run --dir` on an unfinished folder of 0.1 started a cluster, and only then refused the run. After
  that neither release could finish it. The folder is now refused before anything is written.
- **The commands of 0.1 cannot read our results,** for the same reason. They can still submit, and show a status.

## The way back
At first we left it so, and the guide said to copy the folders while everything is stopped. It has since been [mended](../bugs/upgrades/there-was-no-way-back.md).

## The examples of 7a6028b3 on 0.3.0
Today's tests of the documents were pointed at the `docs/`, `examples/` and README of that commit. They cover the seven examples, the README's commands and script,
the Python and shell blocks of the five pages for researchers, and the three recipes of `formats.md`. The function in `symmetry.md` was called by hand.
The `curl` call of `api.md` and the operator's commands were not run in this way. All ran unchanged, with two exceptions, and the changelog has both.

| Where | What happens | The step |
|---|---|---|
| The tutorial | It asserts that `trust="estimate"` stops at a smaller cap. Both now stop at 120 | Drop that comparison. The rest of the page then runs |
| `structure_factor.py` | It runs, but its spectrum is off by up to 0.11, as [the example itself was wrong](../bugs/results/the-structure-factor-example-was-wrong.md) | Take today's example |
