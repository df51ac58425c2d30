# After a restart, the time left was far too short

**This is fixed.**

**How it showed.** With about a minute to go, it said 2 s, and then 15, 28 and 37 s. After a resumption it said 43 s for a true 89.

**Found by.** An independent test of the dashboard and the reports in a browser, by a model.

**Cause.** The first reports of an attempt may lack a site that is crossing a cut. Its clock then leapt from 0 to its true count, and all those gates stayed in the rate for 30 s.

**Fix.** A site's gates count as work only from its first report on. To wait until every site has been reported was weighed and not built, as a site at a swinging cut can miss many reports. In one run each on a busy machine, the first three figures after a resumption were 0.3, 0.4 and 0.6 times the truth before, and 1.3, 1.0 and 0.8 times after.

**Test.** `test_the_gates_from_before_a_restart_do_not_pass_for_speed`.

**Cost.** None.
