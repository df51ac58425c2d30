# The fingerprint hashes what the reference reaches

## The problem

The fingerprint of 0.2 hashed five folders, 12,600 lines of Python. Renaming a local variable in `results/evidence.py` changed it, and so did the scheduling limit `LARGE_FROM_S`. Either stranded every half-done run.
Of the 536 commits from b0c0a14 to 0.2, 87 touched those files, and 13 the kernel or `gate.py`. For two long circuits, both releases gave the very same digest.

## Options

| Design | Gains | Why not |
|---|---|---|
| A declared version, held by pinned digests | Strands nothing until bits really change | Digests pin only the routes that they take. [A forgotten one](fingerprint.md) gives other bits under an equal fingerprint |
| Fewer folders for a plain run | `results/` and the compiler no longer strand plain runs | A renamed variable still strands lists. Checks and estimates share files with arithmetic |
| **Follow names from the reference's loop, and replace them by numbers** | All of the above, and nobody has to remember anything | About 250 lines, and a list of what is reached but decides no bit |

What each step gains by itself: the three parts free plain runs and given caps from `results/` and the compiler. Following names frees every job from `LARGE_FROM_S`, exports, saved states and the native loop's scheduling, with no list.
Numbering frees it from renaming and moving code. The list frees it from limits, checks and estimates. Working the hash out takes 0.75 s for all three parts, where it took 0.25 s, and it is cached as before (single runs on a busy machine).

It is sound to leave out what only a cluster runs, because a cluster must end with the reference's bits. All of `mps/gate.py` counts, reached or not. The kernel's C is still hashed whole, with its names and its estimates.

## What we had wrong

We left the annotations of functions out, as they compute nothing. Then `Program` was not hashed at all: the loop is handed one, and never names the class anywhere else. Reading the list of reached names showed it.
So annotations are followed, and a test profiles three real runs and asks that each function that was called is hashed or listed.

A parameter cannot simply be numbered. Exchanging the names of two changes what a call by keyword does. So it keeps its name if any reached call has that keyword.

## Since 0.4: whole files again

The kernel's C changed between each two of the five released commits, and again after 0.3. So following names never spared an upgrade, and since `--new-arithmetic` a false alarm costs one word.
It did cost 280 lines, a cache, a race with Python's parser, and a list of 25 patterns that every new check or estimate had to join. The fingerprint now hashes the text of the files, in the same three parts.
The price: a release that only rewords a comment in `mps/`, `readout/` or `reference/` pauses the runs that are under way. Commit 2092df1c has the other design.
