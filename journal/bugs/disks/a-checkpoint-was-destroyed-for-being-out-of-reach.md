# A checkpoint was destroyed for being out of reach

**How it showed.** Two machines were off for three grace periods, with sound disks. The run retired its checkpoints, began again at gate 0, and had all their files deleted.

**Found by.** The outside review and the audit of b0c0a14. The documents of that commit described it as intended.

**Cause.** A deliberate fall-back: once waiting had cost as much as computing again, the manifest was retired. That breaks the first promise, and a second outage could then find nothing saved.

**Fix.** The fall-back is removed. The run pauses, and names the sites, the machines and `machine gone`.

**Tests.** `tests/simulation/test_saving.py`, "the run waits for it" and the three after it; the scene "the run waits for them". The simulator's observer and the campaign's checker now call any such retirement a breach.

**Cost.** Availability. While both holders of a shard are away the run does nothing, until one returns or an operator acts. Naming racks makes that rare. `verify` still reads histories that tell of the old fall-back.
