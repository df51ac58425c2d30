# A statement runs as it was written

**The problem.** Independent tests by models found some twenty [bugs in the readers](../bugs/circuits/), most of them silent. The reference compiles as the cluster does, so no check of a cluster could see them.
Dialects were rewritten by patterns over the whole file, a gate's name was guessed after it had been renamed or opened, and every assignment was a draw that read its bits.

| Question | Options | Chosen, and why |
|---|---|---|
| How is OpenQASM 2 of other tools rewritten? | More patterns, a parser, or one pass over statements with a table of declared names | The pass, in `dialects/version_2.py`. The full parser takes 2 to 4 ms a statement, and the pass about 3 µs |
| How does a written name travel? | In a mangled name, or beside the text | Beside it: a table for supplied and renamed gates, and a label on a standard one, as OpenQASM has no labels. Mangling would have changed every call of Braket's, and its messages |
| What noise has a controlled block? | None, that of Qiskit's synthesis, or that of its controlled parts | The last, as under `ctrl @`. If no part has noise it stays whole, and keeps its program |
| What is a copy of an outcome? | No event at all, or an event unless the outcome is final | The latter. Without those events, each sound program of Stim's would have changed, and its stored job could not go on. An early stop also needs to know where a bit was written |
| Where does the search for final measurements keep its facts? | By the program's bit, or by cell and branch | By cell and branch. Subroutines share local bits, so under a condition one call would seem to read the outcome of an earlier one |

**Wrong guesses.** The first version looked up the bits to keep by their old numbers. The readers' tests passed, and so did the generator below. Only comparing 292 programs with those of the earlier compiler showed it:
sound ones had changed their bytes. After that fix, 19 differ. Those have a final measurement that had been carried out, native gates under a noise model, which are now fused first, a channel of over 16 operators, or a condition on a known bit.
So `equivalence.py` now compares dynamic programs step by step. Sound ones with native gates or known bits have other steps, and are [compiled again as they were](../bugs/circuits/known-bits-were-drawn.md).
Mending the identity rotation was not enough either, since Qiskit builds a controlled block from the faulty definition.

**Checks.** `tests/fuzz/written.py` draws files in pytket's and Braket's dialects, each statement together with its meaning as a function on state vectors. It compares the bits, the mixed state before sampling, and the phase.
Of 200 files, the earlier compiler refused 78 and got 57 wrong. The new one got all of 20,000 right. The suite runs 120.
After the fixes to loops, boxes and sweeps, 20,000 new files were all right too, and so were 300 circuits of `tests/fuzz/aer_noise.py`, which holds the places of noise against Aer. Of 530 generated programs, those fixes changed no byte.

**Stored jobs.** `COMPILER_EDITION` is 2, so every unfinished job waits to be submitted again. On a cluster that 7a6028b3 had left half done, a plain run, a sweep, and shots under Pauli noise and under a device's noise were found by their keys, and went on from what they had saved.
Shots that read entropies under the device's noise were refused, since those were of other trajectories.

**Cost.** None that shows, in CPU seconds of single runs on a shared machine:

| Compiling | Before | After |
|---|---|---|
| 3 million plain gates | 2.3 and 2.6 | 2.7 and 2.5 |
| The same with `hqslib1.inc` | 9.8 and 12.2 | 9.5 and 11.2 |
| 10,000 measurements and 5,000 channels | 0.7 and 1.4 | 1.3 and 1.1 |

**Left as it is.** A gate that a file defines is a block, even if Stim or pytket wrote the definition.
