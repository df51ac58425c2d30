# A report's command left out the tolerance

**How it showed.** The report of a run with `--tolerance` gave a command with only its caps. If the climb had one whole rung, the repeat had no error bars. Otherwise they could differ, and there was no verdict.

**Who found it.** An independent test of the clients, by a model. Commit 7a6028b3 has it too.

**Cause.** Only a later stage's command named the tolerance. But a climb compares a cap that cuts nothing with itself, which a list of caps does not.

**Fix.** The command of a climb that has ended has its tolerance, trust and limit. A climb that is under way, or that stands beside other runs, keeps its list of caps.

An independent test of the fix, by a model, found that a result file of an earlier release still got a command without bars, as it has no limit. If it has one whole rung, that cap now serves as the limit. With several it keeps its list, which gives bars but no verdict: under a lower limit than it had, a climb may take other caps.

**Test.** `test_the_command_to_repeat_a_climb_gives_its_bars_and_its_verdict` in `tests/report/test_origins.py`. All 3 cases failed before, and so did the test after it.

**Cost.** Another release may climb by other caps. The page still shows those that the run had.
