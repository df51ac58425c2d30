# Thousands of sectors stalled a reading

**How it showed.** In nested Bell pairs, each state of a bond is a sector of its own. Thirteen pairs, whose blocks hold a megabyte, failed under `--memory 3G`. A thousand shots of eleven pairs had not come after a minute.

**Found by.** An independent test of the numerics, by a model.

**Cause.** Every product reserved tables for all pairs of sectors. And each of its blocks searched whole lists for its terms, its mirror and its task.

**Fix.** Tables are sized by the terms that exist. Blocks are indexed by their left sector, in their old order, so no sum changes. A task finds its block by bisection.
The product of a sample's vectors has a block for each group of them and each sector. Where that would be over 65,536 blocks, tiny groups are joined.

**Tests.** `test_thousands_of_sectors_are_read_in_little_memory` and `test_samples_of_thousands_of_sectors_are_drawn_in_little_memory`.

**Cost.** None that we saw. The two runs above take about 5 and 6 seconds.
