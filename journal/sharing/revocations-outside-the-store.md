# Revocations are sealed facts that every machine carries

## The problem
Only the store knew who was revoked. So a backup that was put back, or `accept-loss`, brought back revoked tokens and machines, and the guide could only say "look through `token list`".
It was found by reading the guide, and shown on four pretend machines: after `cp` of the coordinator's folder, a revoked token got 200.
Whether a store is an old copy cannot be found out, so the cure must not ask.

## Options
| Option | Verdict |
|---|---|
| A restore revokes all tokens | `store restore` does. But `cp` runs none of our code, and it does nothing for machines |
| Nodes keep `revocation_count` on disk, and a store with a lower count refuses all tokens | It cannot say *which* token. An old store that revokes others catches up with the count, and any node could lock everybody out |
| A version for each machine, and the highest wins | Wrong. One store revokes (1) and serves (2), which only a machine that is off knows. The backup revokes (1). That machine returns, and undoes the newer word |
| A set that only grows, in which a `serve` names the revocations that it undoes | Chosen. Copies merge by union, in any order, and a doubt leaves the machine shut out |
| Believe machines that are neither guests nor revoked | The old store does not know who is revoked, so that machine could speak first, revoke others and let itself in |
| Seal each fact with the coordinators' secret | Chosen. A machine can only keep a fact back. Guests are not even asked |
| Send the set in orders and reports | About 100 bytes a fact, twice a second for each node, or else an acknowledgement from each of five coordinators |
| Send a digest in reports, and swap over a stream when it is unknown | Chosen. A report grows by 46 bytes at most, orders by none, and a cluster that has revoked nothing makes no call and no file |

Nodes act on none of what they carry. They cannot check a seal, so a line from before a change of keys could otherwise shut a machine out for ever.

## The window after a start
A coordinator reads its own file first. If that was lost too, only machines remember. So no term begins, and no follower accepts a token, until every known machine has been heard, or for 3 s.
Holding back the term covers orders to a revoked machine as well as tokens, and adds no new refusal. It costs those 3 s once for each start of a coordinator's process, and only while a machine is off.

Waiting for most machines instead would close the window for any revocation that was confirmed. But a cluster whose machines are off would then refuse every researcher, with nothing put back at all.
So one case is left: the store and the coordinator's own file are both old, and each machine that remembers is off. The revocation then holds from when the first is back.
[A later fix](../bugs/security/a-revoked-token-returned-while-machines-were-off.md) has narrowed that.

## It does not replace `revocation_count`
The first guess was that it would, as a follower without a quorum could ask the machines for the facts themselves. But that follower counts a machine as a witness, and one that has come back with an empty disk must not count
until it has caught up. The count arrives in the very orders whose echo shows that. A swap is a later step, so a digest would need a field in the orders to say the same, which is the count by another name.
The count stays for [splits](../bugs/security/revoked-token-in-a-split.md), and a commit of recalled facts raises it.

## What each part gains
With no wait before the term, the test in which only one machine remembers gets 200 for the revoked token. With no seals, a line that a machine has made up revokes a user.
Both are in `tests/service/test_old_store_and_revocations.py`. The merging is in `tests/protocol/test_revocations.py`.

**Limits.** Seals are made with the operator's token, so new keys void the files until a leader has sealed the store's facts afresh. Facts are never dropped. The simulator does not run the swaps.
