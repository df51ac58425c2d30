# A hand-over that had begun crowded out last copies

**Found by** a model, while it fixed [the order in which a notice is spent](handed-over-sites-crowded-out-last-copies.md).

**How it showed.** A worker under notice began to hand a run's sites over. After 3 s another machine died, which left the first with the only copy of a suspended run's checkpoint. That needed 18 s of the remaining 27 s, and was lost (P88).

**Cause.** The leader could put a move off, but could not stop one. A node gave all its sites to the socket at once. Nor did anything hold back the sites that cross a cut while a run is being suspended.

**Fix.** Orders name the participants whose links are *held*, in any state of the run. A held link sends only empty packets, so its peer still hears it. After half a second, the node resets each connection that still has payloads under way. The link later sends those again, as it would any lost ones.

**A wrong guess.** At first, a run that was being suspended was held for as long as any last copy moved. With long gates, that would cost its checkpoint where there is time for both.

**Not chosen.** Both were judged from the code.
- A window of bytes that can be closed. It must let one site through, and one site may take the whole notice. Its right size depends on a speed that may just have changed, and it would slow every move.
- Priority in the sender. The files and the sites may leave from different processes, and a socket may hold megabytes already.

**Test.** `test_a_begun_hand_over_makes_way_for_files_that_become_last_copies`, in `tests/simulation/files/test_spending_a_notice.py`. It fails without the hold, and also with the hold alone. The first case passes on real processes.

**Cost.** Nothing without a notice. A site that had half crossed is sent again. If last copies take the rest of the notice, even a hand-over that was nearly done is lost, and its run goes back to its checkpoint. A run that is being suspended sends no site for the 3 s in which the last copies' pace is measured, nor later while they need over four fifths of the time left.
