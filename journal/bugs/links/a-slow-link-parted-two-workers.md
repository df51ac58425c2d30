# A slow link made two workers count as apart

**Found by** an independent test of [the fix for two workers](two-workers-never-counted-as-apart.md), by a model.

**How it showed.** Two workers had a link of 600 kB/s, and ran 22 qubits at bond 512. The attempt was given up as idle while sites crossed. Status then said that the workers could not reach each other, which keeps every run to one machine (P33a).

**Cause.** A link counted as slow only once its sender's time for an answer was over. At an earlier time-out for idleness, every link with undelivered sites was noted as broken, even if its bytes were seen to move.

**Fix.** If bytes still cross all such links, they count as very slow. Status says so, and the next attempt avoids a machine at one end.

**Not chosen.** Only leaving them out of the broken links. The next attempt would then use the same link, and be rolled back again.

**Test.** `test_two_workers_are_not_apart_while_large_sites_crawl_between_them`, in `tests/simulation/test_stalls.py`. The first case passes on real processes.

**Cost.** That machine is avoided for at least 6 grace periods, as after any very slow link. If most links of a larger cluster are that slow, a run can lose one attempt for each machine, where it used to keep to one machine after the first. The first rollback stays.
