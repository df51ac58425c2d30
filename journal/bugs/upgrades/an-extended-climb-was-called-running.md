# A climb of an earlier release that was extended was called `running` for ever

**How it showed.** A cluster of 0.2 had a finished climb to a tolerance. After the upgrade it was submitted again with a larger cap. Its status said `running` and "trying cap 16", with no reason, and nothing ran.
Only the JSON's `needs` told of new arithmetic. In a folder, the same command would have been refused only after it had extended the job. The earlier result was then hidden until somebody started a cluster there and cancelled.

**Cause.** A job takes its state from its unfinished runs, and with none it "waits for its policy". But a climb asks its policy only under its own arithmetic, so it never got a run that could say why it was paused.
The tests had only extensions that the old release had begun.

**Fix.** A job that needs its owner's word is `paused` whether or not it has a run, and the reason names `resume --new-arithmetic` and `cancel`. `run --dir` refuses before it submits.
To cancel after the refusal would have been simpler, but that drops the checkpoints of an earlier extension that has failed.

**Tests.** "a larger cap" in `tests/release/test_jobs_of_every_kind.py`, and "extended only when asked" in `tests/release/test_run_folders.py`.
