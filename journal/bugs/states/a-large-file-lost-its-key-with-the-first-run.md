# A large file lost its key with the first run

**Found by** a reading of the code and a test of the clients, by a model.

**How it showed.** A job with a file of 33 MiB started from `run:ID`. Once that run was deleted, the same command was refused.

**Cause.** The client compiles so large a file itself, and asked for the deleted run's survey.

**Fix.** It then sends the source, and the job with that key supplies the state.

**Test.** "a large file" in `tests/service/test_named_states.py`.

**Cost.** None that we know of.
