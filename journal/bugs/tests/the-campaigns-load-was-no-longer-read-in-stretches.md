# The campaign's load was no longer read in stretches

**How it showed.** A campaign with 326 results ended with "no result was read in stretches". That check applies from 20 faults on, so `make faults` would have failed too.

**Found by.** [The campaign with seed 77100](../../testing/release-campaign.md#seeds-77100-and-77101-after-the-later-fixes).

**Cause.** A result counts as read in stretches if it kept a mismatch, and so some stretch's guess stood. Since [a boundary may keep only 1e-11](../results/mismatches-add-up-in-a-cat-state.md), no guess stands in the three jobs that the load had for this.
They are heavily truncated, and have only 96 qubits. The product is right, and so is the check: no fault was meeting a reading whose guess stands.

**Fix.** A further researcher runs `lab` with 192 qubits and 24 layers. It kept a mismatch of about 2e-12 with each of 17 seeds.
Giving that job to the researcher of the other three would have changed her draws in the seeds that once failed. Dropping the check would have hidden the gap.

**Test.** `tests/faults/test_load.py` asks the reference whether each profile has such a job. It fails with the old load. With the new one, a campaign of six faults with seed 77100 had five such results, and no breach.

**Cost.** Each cluster of the campaign has one more run every few seconds, of under a second of CPU. The product is unchanged.
