# New arithmetic dropped finished members of a list

**How it showed.** A sweep of 0.2 had 221 members saved. After `resume --new-arithmetic`, 154 were kept.

**Found by.** An independent test of the core, by a model.

**Cause.** A batch that was only begun was dropped whole, since its paused members must not go on with other bits.

**Fix.** The ledger notes which arithmetic wrote such a batch. The node that reads it keeps the members and shots that have ended, under that name, and begins the others again. Which members those are shows only in their results, so the gate index of the change is counted from them.

**Tests.** `test_a_list_computes_no_member_again_that_had_finished_in_a_begun_batch` in `tests/simulation/files/test_finished_results.py`, and `test_another_arithmetic_keeps_the_shots_that_have_ended_and_begins_the_others_again` in `tests/reference/test_members.py`.

**Cost.** A further field for each begun batch, and for each ended company of shots. The gate index leaves out the shots of a group that was under way.
