# Cancelling an extension destroyed the finished result

**How it showed.** A finished ladder was asked for more caps, and then cancelled. Its kept state was deleted from every disk, `result` refused, and its first
command was refused for ever. An extension that failed hid the result in the same way.

**Found by.** The outside review of b0c0a14.

**Cause.** Extending replaced the job's settings and reopened it, and nothing remembered that it had been done.

**Fix.** The job keeps its `finished_form` until the extension is done. If it is cancelled or fails before that, it goes back to that form, and its `reason` says why.
After a failure the further rungs keep their checkpoints. A client that asked or waited for the extension raises `RunFailed`, since the earlier result is not what it wanted.

**Tests.** `tests/simulation/files/test_extensions.py`, and `test_a_cancelled_extension_leaves_the_result_and_is_an_error_to_whoever_asked_for_it`.

**Cost.** A job's entry has a further field, and the history two further events. [That of an earlier release](an-extension-of-an-earlier-version.md) is worked out from the history.

After Ctrl-C in the extension of a `run --dir`, the first command was refused with no way back to its result. The refusal now says to cancel the extension.
