# Open: a heavy shot that was guessed small cannot be spread over machines

**How it shows.** Shot 0 is light, so all shots go out in batches. A later one takes a rare branch and outgrows one node. The job fails with
"the bonds have outgrown the memory", although several nodes could hold that shot. Nothing saved is lost.

**Cause.** `results/members.py` decides once, at submission, which members are ordinary runs. That is written into the job's input and its outline.

**Test.** `test_a_shot_that_needs_several_machines_is_an_ordinary_run` in `tests/runtime/test_members.py`, which is expected to fail.
It shows only the wrong guess, as the failure itself takes gigabytes.

**Not tried yet.** The leader could make a run of a member that has outgrown every node, which needs its group of shots to be split. Going by the cap
instead of shot 0 would make a run of each of up to 1,024 small shots whenever the cap is generous.
