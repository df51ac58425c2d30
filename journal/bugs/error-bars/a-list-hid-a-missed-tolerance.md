# A list hid that a member had missed its tolerance

**How it showed.** If another member had a lower fidelity and any warning, neither the table nor the warnings said "not met", and the job's `tolerance_met` was null.

**Found by.** A test of the clients and connectors, by a model.

**Cause.** A list showed the warnings of one member, and had no verdict of its own.

**Fix.** It adds the warnings of the first member that has missed. Its `tolerance_met` is false if any has, and true once all have met theirs.

**Test.** `test_a_list_tells_of_a_missed_tolerance_though_another_member_has_lost_more`, in `tests/results/test_assembly.py`.

**Cost.** None.
