# What the audits counted

[The audit](../../tests/audit/README.md) holds a real cluster against [the promises](../../docs/promises.md).

## Commit b0c0a14

19 campaigns had 377 faults of 81 kinds and 4,638 confirmed runs. They compared 3,199 results and 477 saved states with the reference, and loaded
7,284 checkpoints whole, 1,454 of which they compared with `reference --until`. No value differed, and no checkpoint was torn.
These 19 promises were broken, there or in scenes aimed at them: P4, P6, P11, P15, P19, P33, P35, P36, P37, P40, P43, P44, P46, P53, P54, P58, P59, P61 and P62.
