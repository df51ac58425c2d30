# A report took a run's name for its file

**This is fixed.**

**How it showed.** It offered `bondchain run caps` for `--name caps`.

**Found by.** An independent test of the dashboard and the reports, by a model.

**Cause.** A cluster keeps only the name, which is the file's by default.

**Fix.** A name without a circuit's suffix becomes `CIRCUIT`, and the page says what that is.

**Test.** `test_a_runs_name_is_not_taken_for_its_file`. The hostile name in `test_no_name_is_obeyed_by_a_shell_or_a_terminal` got a suffix, so that it still reaches the command.

**Cost.** None.
