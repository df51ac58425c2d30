# A drain that could never end said nothing

**Seen** in [the second walk through the operator's guide](../../testing/operators-second-walk.md), on a one-host cluster of two machines. `machine drain m0 --wait` printed a count of copies and then waited for ever.
`machine list` said `ok` of the disk, and a submission waited for 90 s and was not confirmed, as only one machine could take a copy. Nothing was lost. The guide has that rule, but nothing in the cluster pointed to it.

**Cause.** A drain names its obstacles, but a lack of other machines was taken for something that time would mend.

**Fixed.** If fewer machines count than a file needs copies, even with all that are off, the drain says so after two grace periods, and `--wait` ends with that. It is not refused, since a replacement may be about to start.

Test: `test_a_drain_that_leaves_too_few_machines_says_so_until_one_is_added` in `tests/simulation/files/test_draining.py`.
