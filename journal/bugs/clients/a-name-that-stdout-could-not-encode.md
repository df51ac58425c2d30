# A name that stdout could not encode cost the result

**How it showed.** With stdout in Latin-1, a finished run ended in a `UnicodeEncodeError` if an observable had a Greek name, or a long one that the series cuts with an ellipsis. Without `--out` or `--dir`, the result was gone.

**Who found it.** An independent test of the clients, by a model. Commit 7a6028b3 has it too.

**Cause.** Python's stdout raises for a character that its encoding lacks.

**Fix.** The command prints an escape for it, as JSON writes one. An ellipsis of three dots would have mended only the long names.

The first fix took Python's `backslashreplace`, and only if stdout was strict. An independent test of it, by a model, found that `--json` then printed `\xe9` or `\U0001d70e`, which is no JSON, and exited with 0. And with `LC_ALL=C PYTHONUTF8=0` the crash remained, as stdout has another handler there. Ours replaces that one too, and like it prints the bytes of a file's name as they are.

**Test.** `test_a_name_that_stdout_cannot_encode_costs_no_result` in `tests/cli/test_run.py`. Both cases failed before. The two tests after it failed with the first fix.

**Cost.** An escape is wider than its character, so that row is out of line.
