# A report's command ran another job

**Fixed.** Found by a model, in a test in a browser.

**How it showed.** For a cancelled climb the command had `--max-bond 352,352,352` and one threshold, and gave other values and another digest. For `sub/kicked.qasm` it named `kicked.qasm`, which was another circuit.

**Cause.** Rungs were taken to differ by their caps alone. And a result knew only its circuit's name.

**Fix.** `runs_to_repeat` gives one command only if that job would make these very rungs, and else one for each rung. A rung of a climb has a limit on rounding that no option gives, so an unfinished climb gets the reason in place of a command.
`origin.circuit_path` has the file's whole path. A cluster knows none, so the report of a submitted job, or of an earlier release's result, has the placeholder `CIRCUIT` and the name. Every placeholder is explained.

**Cost.** One more field in a result's JSON, which shows the user's folder.

**Tests.** In `tests/report/test_page.py`, from `test_the_command_runs_its_own_circuit_beside_another_of_that_name` on. Two earlier tests took a bare name for a file, and now expect the placeholder or the path.
