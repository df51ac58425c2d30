# A compiler that was killed or stopped was blamed on the file, or waited for

**How it showed.** A sound upload got 422 if its child was killed. If the child was stopped, the upload waited for 900 s, and if the helper was, everybody's waited for 120 s.
A new leader compiled a confirmed upload again.

**Found by.** The audit of b0c0a14. The documents of that commit already named part of it as a limit.

**Cause.** Nobody looked at the processes, and a kill could not be told from a crash. Only the leader's memory knew an upload's digest.

**Fix.** A crash now leaves some words on the socket, so an end without any is a kill, and is tried again up to three times. A child or helper that stays stopped for 2 s
is killed. What cannot be begun again, such as a pipe or shards that are rewritten in place, gets 503, and the client sends it again. The spec holds a seal of its upload.

We go by the process's state and not by its CPU time, since a child may rightly wait for a slow disk or a pipe.

**Tests.** `test_a_child_that_is_killed_or_stopped_is_replaced`, `test_a_helper_that_is_stopped_is_replaced`, and `test_a_later_leader_does_not_compile_a_confirmed_upload_again`.

**Cost.** 48 bytes in each spec. A file that makes the kernel kill its compiler is tried three times for each upload.
