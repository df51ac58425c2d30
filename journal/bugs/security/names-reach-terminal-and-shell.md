# Names carried escape codes to the operator's terminal, and shell code into a report

**Found by.** The outside review of b0c0a14.

**Cause.** Only a run's key and name were checked for control characters, and a report did not quote a word that began with `--`.

**Fix.** Observables and tables with control characters are refused. Those in older results are printed as `?`. Every word of a report's
command is quoted, and a circuit's name cannot pass for an option. Nodes' texts and a program's labels are cleaned or checked too.

**Tests.** `tests/report/test_page.py`, `tests/service/test_submitting.py`. **Cost.** A waiting run with such a name fails, and says why.
