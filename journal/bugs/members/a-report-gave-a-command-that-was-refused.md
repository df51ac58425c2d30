# A report of a dynamic circuit at several caps gave a command that was refused

**This is fixed.**

**How it showed.** For two runs of a dynamic circuit at caps 1 and 4, `bondchain report A B` had `--max-bond 1,4` under "To repeat it". `run` refuses that for a circuit that draws outcomes. No number was wrong.

**Found by.** An independent test of the fixes.

**Cause.** The page took runs that stand side by side for one run with several caps.

**Fix.** For a dynamic or noisy circuit it gives one command for each cap.

**Test.** `test_runs_of_a_dynamic_circuit_at_two_caps_each_have_their_command` in `tests/report/test_page.py`.

**Cost.** None.
