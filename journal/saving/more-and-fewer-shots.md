# Stop a job of shots, or add to it, in the ledger alone

**The problem.** Only a climb could be ended as done. A job of 50,000 shots could only be cancelled, and the same key refused 200 shots after 100. It also refused error bars after a plain run.

| Option for more shots | Why not |
|---|---|
| Replace the job's list of members | Until the new file is on two machines, a finished result would hang on one copy |
| A new job that takes over the key | A key would no longer always mean one job, which retries and restored backups rely on |
| A second run in batches, as a further member | All that knows of batches takes them for the job's first run |
| **Describe the further groups in the ledger** | Chosen. Whoever opens the list appends them, so nothing is staged |

A member's number always means the same shots, and the outline says which members are wanted. Stopping and going back from a cancelled extension then both only change that. Nothing saved is dropped.

- **Equal bits.** Means are joined in one binary tree, so a last group of 7 shots cannot be built on. It stays for going back, and runs again within the next group. We thought of splitting every job's last group into 4, 2 and 1,
  but each group runs the common trajectories again, and all jobs would have paid.
- **Added groups enter the names of files,** since a restored store may be extended otherwise, and must not adopt the other store's batches.
- **Only the shots before the first gap are kept.** To keep every saved group would favour quick shots.
- **A job with shots that are runs can be stopped, but not added to.** Their numbers follow the list's last member. For the same reason an extension sets no shot apart: it fails, and goes back.

A ladder is stopped by giving it fewer caps, as an extension gives it more. A plain run becomes member 0 of a job with an entry of its own. It has no probes, so its cap runs again as a rung, and it serves only for going back.
