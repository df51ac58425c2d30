# The record of the trash, thresholds, local readings and large sites

The campaign and the audit ran on commit 922bf3cf, led by a model that wrote none of its code. Each cluster had three cores, which a run of CI shared.

| Run | Faults | What was compared | Breaches |
|---|---|---|---|
| Audit, seed 4101, 18 chosen kinds | 18 | 243 runs, 11,681 calls, 172 deletions, 70 restarts. 177 results, 345 partial ones and 62 states have the reference's bits. 12 of the results had a threshold. 372 checkpoints were loaded | 4 files, below |
| Audit, seed 4102: undone deletions, a trash in the way, a killed machine | 3 | 59 runs, 41 deletions, 48 results, 72 partial ones, 16 states. One result came back from the trash, and two checkpoints were thinned | None |
| Campaign, seed 410001, `readings` | 37 | 421 runs, 27,703 calls, 333 results, 250 checkpoints. 35 results had a threshold, and 39 were local series of 300 points. The worst wait was 13 s | None |
| Campaign, seed 410002, `large-sites` | 20 | 125 runs, 92 results, 1,598 checkpoints. A second pending one was due 1,581 times | 26, from one wait, below |

No run lost a saved file without cause, and none gave a wrong answer. None was repeated.

**Checked,** by the audit's 57 checks and the campaign's: P1 to P14, P16, P18, P20, P22, P23, P31 to P37, P51 to P57, P61, P66, P73, P73a, P84, P85, P87, P89, P100, P107, P119 and P122, as far as [the list](../../tests/promises.md) names a check of theirs.
**Not checked:** the limits of P6b and the cuts of P6c, sites that really have over 32 MiB, a missing fsync, P29c and P29d, tokens after a coordinator's host is put back (P61),
the refusal to drain an unformatted disk (P87), the trash's 30 days and its order, and upgrades (P71). One lender answered wrongly, which says little of P119a and P120.

## A damaged copy of a given-up reading stays (P11)

A cancelled run lost every copy of one reading, so it gave up all later ones too. Four of those then rotted on one disk. Each had two intact copies
or more, but the damaged ones stayed, also after `store prune`. `_is_replaced_copy` in `protocol/cluster/unneeded.py` keeps any damaged copy of what
is given up, and a cancelled run never gets as far again. Nothing is lost, and it cost 4 kB. The product is at fault, with the same rule as 0.3.
Such a copy may yet read rightly, so it still stays until it is replaced. But the leader now has a sound copy brought to that disk (`protocol/leader/safekeeping.py`). The check is unchanged.

## A wait compared the gates of two rungs

Under "a starved machine", the last fault of seed 410002, the campaign waited 120 s for every run to get further, and gave up. `Lookout.wait_until_further` had noted a ladder
as its cap of 16 stood at gate 12,400. The cap of 32 then went from 0 to 9,370, with no gap of over about a second, which the lookout took for no progress. So the check is at fault, and it is not yet mended.
The other 25 breaches follow from the end of the load: eight runs were left running, and nine statuses named checkpoints later than the last history that was fetched. Those eight were never compared, so the profile has yet to pass.

That rung was slow, at 75 gates a second, as were the other runs that asked for a checkpoint every 0.2 s. Status called machines starved that no fault had touched, so the shared cores had a part in it.
Unretained sites also wait for their checkpoints, which should weigh much on gates as small as these. The two causes were not told apart.
