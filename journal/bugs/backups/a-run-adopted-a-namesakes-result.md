# A run adopted the result of another job with its id

**How it showed.** Release 0.2 finished job X as `r2`. Its coordinator's host was put back from a copy, and while X's machines were off it gave `r2` to job Y too. After the upgrade and `resume r2 --new-arithmetic`, Y ended with X's values: 0.170 for 0.0004, with no warning.

**Who found it.** An independent test of the operator's tools, by a model. No release had the bug: it came with [the adoption of an earlier release's work](old-checkpoints-were-not-adopted.md).

**Cause.** Old names say nothing of the program, so only the id ties such work to its run. Adoption trusted every id from 0.2 on, on the wrong guess that only earlier releases [gave one twice](an-id-was-given-out-again.md).

**Fix.** Only a run whose id has a tag adopts work without a lineage. Looking for another job's circuit in the folder would have kept more, but is unsound: that file may be on absent disks, and two jobs with one circuit may differ in their cap.

**Test.** `test_but_not_under_an_id_without_a_tag_which_another_job_may_have_had` in `tests/simulation/files/test_adoption.py` failed in all four cases before. The test of the adoption itself now has tagged ids, and demands the same. On the folders that release 0.2 had left in that story, Y now ends with its own values.

**Cost.** After a restore, a job of 0.2 computes again what 0.2 had saved since the backup, unless the newer store is put back. Those files stay on the disks.
