# A large gate aborted its process

**How it showed.** A quench of 20 qubits at cap 1,024 killed its node five times, and failed. The full update did so above a bond of 2,200.

**Found by.** The outside review of b0c0a14.

**Cause.** A gate reserved 9 side² doubles of scratch memory and some slack, which hid that a warm split of full rank takes 10.7, and the split of a wide
matrix 9.4. Whatever overran its reserve called `abort()`.

**Fix.** The reserve is 11 side². An overrun now leaves the gate or the product by a long jump, on any thread, and Python gets a `MemoryError`
(`fits` in `work.c`). `workspace_bytes`, from which a node grants memory, counts that reserve and two new sites of full rank.

**Tests.** `tests/mps/kernel/test_scratch.py` runs each route at full rank with the slack taken away, so that it must fit at any greater size. It also shrinks the reserve until gates fail.

A quench of 20 qubits that fills a bond of 1,024 now has every ⟨Z⟩ within 2e-10 of a state vector's, by default, with the same bits on one thread and on four.

**Cost.** A gate is granted a quarter more memory, so a node that is short of it runs fewer large gates at once. What a gate touches has not changed.
