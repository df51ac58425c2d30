# Another leaving machine's shard crowded out last copies

**Found by** `test_kept_states_come_before_the_last_checkpoint_when_all_workers_stop`, in `tests/simulation/files/test_spending_a_notice.py`, once other changes had shifted its timing.

**How it showed.** Two workers had 30 s of notice, and their kept states needed 22 s of a link that they shared. One state was lost.

**Cause.** Links were reserved machine by machine. The first worker's last copies had arrived after 12.6 s, so its link was freed. Two fetches of its new, unconfirmed shard then took up to two thirds of the shared link from the second worker's states.

**A wrong guess.** We suspected [the leave that a suspending run has to send sites](a-begun-hand-over-crowded-out-last-copies.md) while last copies have time to spare. With that switched off, the same file was lost.

**Fix.** While one machine's last copies are pressed for time, the links of all machines under notice are reserved, against new shards and sites alike. Copies that have time to spare, or cannot arrive, reserve only their own link.

**Test.** It is unchanged. With each of 12 seeds, the states now arrive within 22.1 s. Before, seed 0 lost one, and three others took 22.1, 25.9 and 27.6 s. It was not tried on real processes.

**Cost.** Nothing unless several machines have notice at once. The leader cannot tell whether they share a link. So a machine with a link of its own also waits, for the 3 s in which another's pace is measured and while that one is pressed. Its runs may then go back to their checkpoints.

**Not covered,** as judged from the code. Traffic between machines that stay is not held back. Nor are another leaving machine's own last copies of a later rank, such as those of an older checkpoint.
