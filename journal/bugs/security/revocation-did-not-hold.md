# Three revocations did not hold

**A guest.** Revoking `job1.guests` succeeded, but streams know only its certificate, `guests`, with which it can take any name.
That is now refused, with the command that works. Revoking the certificate takes its guests' work away at once.

**A node that had just started** knew of no revocation, and served files to anybody with a certificate. Until its first orders it
now serves only coordinators.

**A token.** A coordinator that was cut off honoured it for five minutes, and again after each start. It now confirms its copy every
second, and trusts it for 4 s. Beyond that it needs [evidence that it has missed no revocation](revoked-token-in-a-split.md).

**Tests.** `tests/service/test_revocation.py`, `tests/service/test_tokens.py`.

**Cost.** Without a quorum, researchers get no stale status from a coordinator that hears no more than half of the workers.
The operator still does. Each coordinator
reads the tokens twice a second, and not twice in ten. A node's identity has one more field, which its receiver fills in.

**Why not simply a short trust.** Then nobody could watch a paused run while the store has no quorum, which is promised too.

**What failed.** At first, a cluster whose only machines are its coordinators gave researchers no status without a quorum, which broke another promise
(`test_status_outlasts_the_quorum_and_waiting_outlasts_everything`). Now it does, and there a revocation is reported as incomplete whenever a coordinator is missing.
