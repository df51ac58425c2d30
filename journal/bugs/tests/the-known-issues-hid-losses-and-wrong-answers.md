# The known issues hid losses and wrong answers

**Found by** a model's reading of the project's own records.

**How it showed.** The README counted 47 open bugs, none a loss or a wrong answer. The guides and the journal had some 70 more. Passing tests asserted a false claim of a tolerance, an estimate that missed, the wrong values of misread inputs, and an answer to a revoked token.

**Cause.** A bug left the list once a guide admitted it, a promise was weakened for it, or no fix was known. The layout's test held the list only to the scripts and to its own count.

**Fix.** Each open bug has a line in the README, and lost data and wrong answers are never folded away. Those tests now ask for the right answer, and are expected to fail. The proofs that an input equals a sound one stay, and run that sound twin.

| Option | Verdict |
|---|---|
| Run each bug's script on real processes | Most take about a minute, and a starved cluster sets no scene. Kept where the simulator has no such fault |
| A quick test in one process, or a scene of the simulator | Chosen. `StillThere` and `given` keep a failure of the scene from passing for the bug |
| Require a test for every line | Some bugs were seen only on 96 machines, or take minutes. Their lines say *No test yet*, and the README counts them |

**What failed.** A search of disguised pairs for five minutes found no false claim, so of the two kinds that fool a climb only the tuned mask has a test. A scene with a slow holder passed although its bug was there, and was dropped.

**Test.** `tests/test_layout.py` holds the lines to the files that expect a failure, in both directions, and to the promises' marks.

**Cost.** About nine minutes of one core in the suite.
