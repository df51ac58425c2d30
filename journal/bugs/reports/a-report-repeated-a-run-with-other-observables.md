# A report repeated a run with other observables

**How it showed.** A named Hamiltonian was given in Python, with one negative term on each line. The report's command, with its `observables.txt`, gave -0.48 under that name, for -18.055. An observable whose name begins with # was left out.

**Who found it.** An independent test of the clients, by a model. Commit 7a6028b3 has it too.

**Cause.** The report joined the texts with newlines, but a file has its own rules for lines, signs and comments.

**Fix.** The report offers the file only if the file's own reader gives the same texts back. Otherwise its command has an `--observe` for each. To rewrite the texts would rename those that have no name.

**Test.** `test_the_command_repeats_observables_that_a_file_would_read_otherwise` in `tests/report/test_page.py`. All 3 cases failed before.

**Cost.** Such a command is long. Linux refuses to start it if one observable has over 128 KiB.
