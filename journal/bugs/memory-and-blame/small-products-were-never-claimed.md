# Small products were never claimed

**How it showed.** A density matrix of 8 far qubits took a node with `--memory 512M` to 1,653 MiB, for a state of 7 MB. Nothing waited, warned or refused.

**Found by.** An independent test of limits and guards, by a model.

**Cause.** The walk makes thousands of small calls of the kernel. Each passed unclaimed below 16 MiB, however many results were kept.

**Fix.** `system/claims.py` adds up what is spent beyond a grant, and claims again for every 16 MiB of it. That covers all small pieces, of any reading.

That alone kept the limit, but the refusal was for 1 MiB, which explains no shortage. So the run was set aside and tried again and again. Now a refusal counts the branches that the crossing holds, and the run fails as too large.

**Tests.** `test_the_small_products_of_a_density_matrix_are_claimed_once_they_add_up` and `test_a_refusal_counts_the_branches_that_are_held`.

**Cost.** A reading that ended only by passing `--memory` now fails for memory. At first [so did one that came within the node's reserve of 128 MiB](small-products-were-denied-the-reserve.md).
