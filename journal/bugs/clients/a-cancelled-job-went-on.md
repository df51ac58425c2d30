# A cancelled job went on

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** A job that was cancelled during an outage said `CANCELLED`. Its run went on when the cluster was back.

**Cause.** The failure of the call that cancels was swallowed.

**Fix.** After the client's usual 30 s of trying, the job ends as `ERROR`, and its error names the run and the command. Trying for ever would keep the program from ending, as Python waits for a job's thread. A run that has ended and cannot be deleted gets a warning.

**Test.** The first two of tests/primitives/test_jobs.py.

**Cost.** None.
