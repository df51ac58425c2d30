# Which old programs may go on

**The problem.** The readers' fixes change some programs, and a stored program does not say whether one of those bugs is in it.

| Option | What happened |
|---|---|
| Leave the compiler's edition as it is | A repeated submission is known by its seal and is not compiled. So whoever computes a result again in its folder gets the old one |
| Raise it, so that every older job waits to be submitted again | Tried first. `resume --new-arithmetic` was then refused for every job of 0.2, against its manual, and a job whose circuit file is gone could never end. Two reproductions of lost work could not even reach their bugs |
| Raise it, but let the jobs of 0.2 and later go on | Chosen. A repeated submission is compiled and compared, and the changelog lists the circuits that were misread |

What is left open: an unfinished job with such a circuit ends with its old program, unless it is submitted again.
