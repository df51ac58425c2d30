# A new leader compiles a repeat again until the machines have listed their files

This bug is open. It breaks P54, and costs the time of one compilation.

**How it showed.** With slow scans of the disks, the two tests named `test_a_later_leader_does_not_compile_...` failed. That was [taken for a race in the tests](../../testing/races-in-the-tests-of-the-service.md), which now wait.

**Who found it.** A model that read that change of the tests. `docs/api.md` says that no later leader compiles a confirmed upload.

**Cause.** `missing_inputs` in `protocol/cluster/losses.py` calls a file missing while its holders are still listing their disks, or the term is young. `Mending.is_needed` then has the upload compiled, in order to replace that file.
That call came with 46889898, after 7a6028b3. Without it, the test below passes.

**A fix to try.** Let the repeat wait while a holder has yet to say what it has, as `out_of_reach` does. That wait needs a limit, as a scan may hang.

**Test.** `test_a_later_leader_does_not_compile_a_repeat_while_machines_list_their_files` in `tests/service/test_submitting.py`, a strict expected failure. It holds the scans back, and waits until the leader has heard all machines.
