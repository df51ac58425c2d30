# The record of the trash, thresholds, local readings and large sites

The campaign and the audit ran on commit 922bf3cf, led by a model that wrote none of its code. Each cluster had three cores, which a run of CI shared.

| Run | Faults | What was compared | Breaches |
|---|---|---|---|
| Audit, seed 4101, 18 chosen kinds | 18 | 243 runs, 11,681 calls, 172 deletions, 70 restarts. 177 results, 345 partial ones and 62 states have the reference's bits. 12 of the results had a threshold. 372 checkpoints were loaded | 4 files, below |

## A damaged copy of a given-up reading stays (P11)

A cancelled run lost every copy of one reading, so it gave up all later ones too. Four of those then rotted on one disk. Each had two intact copies
or more, but the damaged ones stayed, also after `store prune`. `_is_replaced_copy` in `protocol/cluster/unneeded.py` keeps any damaged copy of what
is given up, and a cancelled run never gets as far again. Nothing is lost, and it cost 4 kB. The product is at fault, with the same rule as 0.3.
It is not fixed, and the check is unchanged.
