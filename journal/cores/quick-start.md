# Start a job's processes side by side, before the command has finished importing

## The problem

A job of 630 small gates took 2.0 s on a cluster of one node, of which the gates and the reading were 0.1 s. Marks in the command showed
where the rest went. Nearly all of it was Python importing modules, in four processes, one after another.

| Step, on 8 cores of a Xeon | Before | After | What changed |
|---|---|---|---|
| The command imports and parses its options | 0.54 | 0.39 to 0.48 | It loads only the command that is named, with the garbage collector off |
| Compiling | 0.31 to 0.38 | 0.07 to 0.21 | The compiler's process is started first of all |
| Waiting for the cluster after that | 0.25 | 0.25 | So is the supervisor. It imports [no SciPy](../gate/no-lapack.md), and loads the web server while it waits |
| Submitting | 0.22 to 0.27 | 0.06 | The coordinator does not check again what its own command has just compiled |
| Starting the run, its gates and its reading | 0.2 | 0.2 | |
| Stopping the cluster | 0.1 | 0.05 | Modules are frozen, so no process looks through them as it ends |
| The command's own exit | 0.3 | 0.08 | Likewise |

The check of a program takes about a second for 3 million gates, so long jobs gain too. It is skipped only for an operator who says that the
program is fresh, and only `bondchain run` says so, to the cluster that it has started itself. A program file that anybody names is still checked.

## The options

- **Fork the supervisor and the compiler from the command.** It would save their imports altogether, but only once the command has done its own,
  and the supervisor needs other libraries. It is also unsafe in a caller with threads, so Python's `bondchain.run` would need a second way. Not built.
- **Start both as the command's first act**, and tell them later what to do. They import beside the command. This was built, and is the only way
  that either is started: a child that was not started ahead is started when needed.

## What it costs

A circuit that turns out small enough for [the command's own process](small-runs.md) has started a supervisor for nothing. That is half a second
of another core, so nothing is started ahead on two cores or fewer.

## What is left

The supervisor's imports, about half a second, are now the longest path. With the test tools installed, `httpcore` and `typer` also import
`trio` and `pydantic` merely because they are there, which adds 0.2 s. So time this in an environment from `make setup`.
There, on a quiet EPYC and six times in turn with 23a2faa, the time outside compiling, gates and the reading fell from 1.18-1.41 s to 0.71-0.94 s.

The supervisor now imports with the garbage collector off too, and ends without taking its modules apart. For the same job, in turn, that time had a
median of 0.69 s before and 0.64 s after on six Xeon cores (12 pairs; 0.59 to 0.80 s now), and of 0.69 and 0.67 s on 32 AMD cores (8 pairs; 0.64 to 0.96 s).
Of what is left, imports are 0.3 s, the first call and the submission 0.1 s, and stopping 0.1 s. The aim of 0.3 s would take a cluster that is already running.
