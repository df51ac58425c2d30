# A ramp that was done at one cap was refused its error bars

**How it showed.** A transpiled ramp was done at cap 16. With `--error-bars`, its folder refused it as another circuit.

**Found by.** A test of the clients and connectors.

**Cause.** The search for a symmetry is given up where the cap makes it not worth its time. A ladder is compiled with no cap in mind, and so got another program.

**Fix.** A ladder under the key of a job that began with one cap is compiled for that cap, in a folder and on a cluster. To compile every job with no cap in mind would slow small ones down, and change the programs of stored ones.

**Test.** `test_a_job_whose_program_depends_on_its_cap_can_be_given_more_caps` in `tests/service/test_edited_jobs.py`.

**Cost.** Such a ladder goes without the symmetry, so its last bits are not those of a new one. A ladder in an existing folder reads the store once more. **Still open:** a client that compiles a large file itself for a shared cluster does not know the first cap, and may be refused.
