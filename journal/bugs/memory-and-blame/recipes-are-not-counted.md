# Decoded recipes took a gigabyte that nobody counted

**How it showed.** A program of 1 MiB exhausted a node. That counted as the machine's fault, so it was tried again for ever, and a
colleague's run with it.

**Found by.** The outside review of b0c0a14.

**Cause.** The cache of pages had a fixed size, went by its newest page alone, and was no part of what a run holds.

**Fix.** The cache adds up its pages (`mps/pages.py`), keeps to an eighth of the node's memory, and counts as held.

**Test.** "decoded recipes" in `tests/protocol/node/test_wide_runs.py`.

**Cost.** On a small node, pages with large recipes are decoded more often.

**What failed first.** The limit was set once the sites were loaded, but the load opens a page of each. And with a small cache, checking each
page anew silenced the node for seconds. A page's recipes are now checked once.
