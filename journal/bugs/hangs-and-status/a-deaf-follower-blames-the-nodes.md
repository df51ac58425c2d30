# A follower that hears no node called running runs paused

**How it showed.** In the audit's seed 4200 a coordinator's ports were closed for 40 s, and another took the lead. The gates went on. Each of three stale statuses
from the first said "paused: no answer from" a healthy node, and named the leader.

**Found by.** The audit, seed 4200.

**Cause.** `run_status` in `protocol/leader/status.py` took a node that this coordinator did not hear for silent, also when another coordinator led and heard it.

**Fix.** The coordinators already post how many nodes each reaches. While another has just posted more, a follower leaves silence to the leader, who writes each pause into the ledger
after 3 s. Those posts come through the store, so its copy of the ledger is then current. Otherwise it still goes by what it hears, and so never calls a run `running` on a machine that it
knows to be off. A follower that is cut off from both the nodes and the store has nothing to go by, and says `paused`.

**Test.** `tests/simulation/test_leading.py`, "hears no node" and "really silent"; `tests/runtime/test_coordinator.py`, "hears no node".

**Cost.** Such a follower tells of a real pause half a second later, and counts gates only as checkpoints are saved.

**Still open: one that hears nobody.** It sees the same whether it is cut off while the run goes on, or all other machines have lost power. So any answer is wrong in one of the two cases. We weighed these, and built none:

| Answer | What it breaks |
|---|---|
| `paused`, with the names of those who do not answer, as now | P33a, if it is cut off |
| `running`, as its copy of the ledger has it | It calls a run running whose machines are all off, for as long as they are |
| None, so that the client asks another | P48, if there is no other |
| A new state, `unknown` | Clients that know the six documented states |

"hears no coordinator either" in `tests/simulation/test_leading.py` is expected to fail.
