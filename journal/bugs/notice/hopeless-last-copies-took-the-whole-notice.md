# Last copies that could not arrive took the whole notice

**The fix below was tried, and undone.** It saved only very small jobs. And if the link later became over twice as fast, it could lose a saved file that would have arrived. Saved data comes before work that can be done again, so the bug is open.

This is fixed only in part.

**Found by** a model, while it fixed [the order in which a notice is spent](../../saving/spending-a-notice.md).

**How it showed.** Both workers were stopped with a notice of 15 s. A suspended run's checkpoint needed their links for 40 s. It was lost, and a small running job saved nothing either (P66). 7a6028b3 saves that job, as it lets it go first.

**Cause.** A link stayed reserved against all new shards, even once its last copies had shown that they could not arrive.

**Fix.** After that verdict, runs whose new shards could cross in the time left are *admitted* to the link. The last copies go on beside them, and have the link again if it recovers. The verdict now counts each checkpoint, and each other file, by itself. Before, a run's hopeless checkpoint made its results hopeless too.

**Test.** `test_a_small_running_job_is_saved_only_beside_last_copies_that_cannot_arrive`, in `tests/simulation/files/test_spending_a_notice.py`. On real processes, the first case now saves a job of 10 qubits.

**What failed.** Its job of 16 qubits is still lost: `tests/open_bugs/faults/saved_data_leaves_running_jobs_no_notice.py`. The verdict came after 7.5 s. Each of the eight layers to the checkpoint then needed a site of 128 KiB to cross a shared link of 150 kB/s, and only four were done. Letting sites cross from the start did not save it either, in two tries.

**Not chosen.** These were judged from the code.
- An earlier verdict, which [has lost data before](a-confirmed-checkpoint-was-called-hopeless-too-soon.md).
- Calling the last copies off. They would begin again from nothing if the link recovered.
- Always retaining a layer behind the slowest site, so that a checkpoint needs no crossing. Every run would hold one more copy of its state, and hand that over too.

**Cost.** From half of the notice on, last copies may have only a share of the link. That can lose a file only if the link then becomes over twice as fast, and the file would only just have arrived.
