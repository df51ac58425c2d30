# Fewer barriers were read than documented

**Fixed.** Found by a model, by holding the code against public reports.

**How it showed.** The table of limits allowed 100,000 barriers that are read at, and 5,000 were refused.

**Cause.** That figure is the limit of a program's header. A series has at most 4,096 points, each of which a cluster saves as a file and lists in the store.

**Fix.** The table names the real limit.

**Test.** `test_a_run_reads_at_as_many_barriers_as_the_table_of_limits_allows` takes the figure from the page.
