# Three revocations did not hold

**Found by.** The outside review and the audit of b0c0a14. The documents of that commit already named part of it as a limit.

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

## A call that had begun before

**How it showed.** A caller sent the head of a request, waited until the token had been revoked, and then sent the body. The run was queued, the machine declared, and a new operator's
token put in force. An upload can be made to last for days. A status with `wait_s` was answered too.

**Cause.** The token was checked once, before the body.

**Fix.** It is checked again after a body, after compiling, after `wait_s`, and before a large answer is sent (`service/http/routing.py`). Each check is one look-up at the leader.
A command that is already queued for the store when the revocation commits is still carried out, in the same commit or the next ones.

**Tests.** The last two of `tests/service/test_revocation.py`, and one in `tests/service/http/test_large_answers.py`.

**Cost.** A coordinator that has stopped leading no longer sends a large answer that it has just built. It answers 503, and the next leader builds it again.
