# Which old programs may go on

**The problem.** The readers' fixes change some programs, and a stored program does not say whether one of those bugs is in it.

| Option | What happened |
|---|---|
| Leave the compiler's edition as it is | A repeated submission is known by its seal and is not compiled. So whoever computes a result again in its folder gets the old one |
| Raise it, so that every older job waits to be submitted again | Tried first. `resume --new-arithmetic` was then refused for every job of 0.2, against its manual, and a job whose circuit file is gone could never end. Two reproductions of lost work could not even reach their bugs |
| Raise it, but let the jobs of 0.2 and later go on | Chosen for 0.3. A repeated submission is compiled and compared, but a job that was only resumed ended with its old program, in silence |
| Pause every older job, and add `--keep-program` as the way out | Chosen for 0.4. It is the second option with the exit that that lacked, and it needs one constant where there were two |
| Store each job's circuit, so that the cluster compiles it again by itself | Not built. It would spare users the step at later upgrades, but helps no job that is stored today |

**`run --dir --keep-program`** first tries both routes of today's compiler, so a program that is borne out gets no warning. Only then does it take the stored program,
and only if the readings, the cap and the start state are the same. It never takes that of a finished job, unless that was itself kept.

**The cost.** Raising the edition now pauses all unfinished jobs of the release before. A fix that turns a misreading into a refusal of rare input should weigh that.
