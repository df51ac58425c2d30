# A quicker CI

## The problem
`.ci/run` took 25 minutes on 32 cores. The suite ran 17 tests at a time, since some start clusters. Lint, the suite, `oldest` and `newest` took turns, and each of the last three first built the kernel.

One run of 1ff255f4 on a crowded host (a load of 60 to 80) showed where the time goes. Its 668 minutes of tests are therefore about twice those of a quiet host.

| Tests | Share | Longest |
|---|---|---|
| The simulator | 56% | 806 s, 569 s and 520 s |
| With real clusters | 32% | 166 s |
| The quick ones, which run three times | 10% | 113 s |

In the last seven of that run's 29 minutes, only a few long tests were still going. No test with real processes failed, although the cores were twice overbooked.

## What was changed
All times here are from a busy host.

| Change | What it gains by itself |
|---|---|
| A test claims one core, or two if it may start a cluster (`tests/scheduling.py`). All three runs of pytest claim from the same cores | Two thirds of the work runs on 32 cores, not 17. At most 21 clusters run at once |
| The tests of 20 s and more start first (`tests/durations.txt`) | That tail |
| `make` runs downloads, builds, lint and the three runs side by side | Two builds, lint, and two starts and tails |
| `setup.py` compiles all files at once | A build waits for its longest file, and no longer for five in a row. The kernel's three modules are the same to the byte |
| Object files are kept, by a hash of the compiler, its flags and the preprocessed source | A second build compiles nothing. Only `module.c` sees Python and NumPy, so `oldest` shares the other files |
| The tests' libraries get bytecode when they are installed | Where Python may write none, each process compiled pytest, Hypothesis and the rest again |
| The simulator's observer makes fewer statuses of jobs at rest | They took 81% of the longest seed, and 53% of the third longest test |

## What it takes
The first whole run, from a fresh clone, took 30 minutes at a load of 60 to 85, of which much was other work. Its scenes took 2.9 times as long as on six cores of their own, which suggests 12 to 14 minutes on a quiet host. That guess was too low. At 904a6916 it took 20 minutes beside other work on about ten of the cores. At 29b149a5 it took 15 min 10 s, with little else running and with the object files kept.
The longest test, of a thousand machines, took 678 s there, so about four minutes alone. With its objects kept, the package was built and installed in 40 s.

## What was not
| Option | Why not |
|---|---|
| Two runs in turn, one with a worker for each core and one with half as many | Two tails, and `oldest` and `newest` would still have to fit in somewhere |
| `nice` for all tests without clusters | The long ones would get a fraction of a core, and end last |
| Keeping builds by the kernel's digest | It leaves out comments and messages, the compiler, and the headers of Python and NumPy |
| ccache | One more program to install, and each build has NumPy's headers in a new temporary folder. Not tried |
| Link-time optimisation, to spread one file over many cores | It would change the kernel's code. Not tried |
| `gc.freeze()` after collecting the tests | The collector takes 1.3% of the scenes' time |
| No transcript of a scene unless it fails | 9% of the scenes' time, or about ten seconds of CI |
| Caching pytest's rewritten test modules | 17 of the 27 s that a worker takes to collect, but somebody must fill the cache first |
