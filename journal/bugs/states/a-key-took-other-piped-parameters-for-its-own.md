# A key took other piped parameters for its own

**Found by.** An independent test of the fixes to start states, by a model.

**How it showed.** `submit --start-state run:ID --key K --parameters /dev/stdin` with another table printed the old sweep's id.

**The cause.** After a refusal, `submit` looks for a job with the same digest of its command. That covered only a pipe's name.

**The fix.** A command that names a pipe has no such digest, so the server's verdict stands. The cost: such a command with `--after run:ID` no longer finds its job once that run is deleted.

**The test.** `tests/frontend/test_stored_stages.py`.
