# A report's command left out the earlier stages

**Fixed.** Found by an independent test, by a model. The report of a run with `--after` showed the whole series, but its command gave only the last stage's points.

**Cause.** A result did not say that it follows another, so the command had only `--start-state`.

**Fix.** `origin.after` names the earlier result, and the command has `--after`. Where the name is not known, it has a placeholder, which the page explains. The command also names the stage's tolerance or error bars, as it would otherwise take over the earlier run's.

**Test.** `test_the_command_to_repeat_a_stage_gives_its_whole_series` in `tests/report/test_origins.py`.

**Cost.** One more field in `origin`.
