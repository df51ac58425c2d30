# A gate's reweighting differed in its last bit between AVX2 and AVX-512

**How it showed.** `test_register_width_changes_no_bit` in `tests/mps/test_native.py` failed, on a site's `reweighted`. Machines with the same
fingerprint would have written other shards, and now and then given other bars.

**Found by.** An existing test, `test_register_width_changes_no_bit`.

**Cause.** GCC 12 recognises a complex product when it vectorises, and fuses it in spite of `-ffp-contract=off`. It did so in other places in the two builds.

**Fix.** `add_product` in `mps/kernel/reweighting.c` says which products are fused. `effective_rank` uses it too. A build should hold no `vfmaddsub` instruction.

**Cost.** None.
