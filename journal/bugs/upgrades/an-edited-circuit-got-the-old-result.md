# An edited circuit got the result of the old one

**How it showed.** With the same `--dir` or `--key`, four edits passed for the job that was already there. Release 0.2 refused all four, and no release had this fault.

| Edit | Answer | Right |
|---|---|---|
| `barrier q; x q[2];` became `x q[2]; barrier q;`, with `--at-barriers` | Z2 = +0.838 at the first barrier | -0.838 |
| `if (c[0]) c[1] = measure q[2];` came to write `c[2]` | `011` | `101` |
| A start state was turned by 1e-7 | The values of the old state | |
| `gphase(0.5)` was added, and no amplitude was read | A saved state with the old phase | |

**Found by.** Reading [the comparison of programs](../../saving/new-arithmetic.md#finding-the-job-again) for what it leaves out, and trying each thing.

**Cause.** The comparison was written for one circuit under two compilers, but it also sees two circuits under one.
It did notice that the series would differ, and minded that only in an unfinished job from before 0.2.
It compared two named fields of the wiring, which no digest covers. And it allowed every start state the rounding of single precision, and every circuit any global phase.

**Fix.** A job that reads a series, or may stop early, is the same only if it reads the same states, whatever its age or phase.
The whole wiring is compared, so a new field counts by itself, and so are the bits that an early stop would read. Each site of a start state gets the rounding of its own precision, and the phase always counts.

We did not limit the comparison to programs of another compiler. A job does not record which compiler made it: `compiled_with` is empty for plain OpenQASM, and no fingerprint covers the readers.
What can still pass under one compiler is a circuit with the same gates on the same bonds, to 1e-9, whose result is the same.

**Test.** `tests/service/test_edited_jobs.py`.

**Cost.** Repeating the command of a finished `--every-layers` run of 0.1 is now refused, as 0.1 read it in mid-step, and that cannot be told from an edit. `bondchain result r1 --dir DIR` still gives it.
