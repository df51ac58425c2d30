# A revocation destroyed finished runs

**How it showed.** Both holders of a result were revoked, and served again 3 s later. The run had failed, and its files were deleted.

**Found by.** The outside review of b0c0a14.

**Cause.** A revoked machine counted as one that had lost its files.

**Fix.** It counts as out of reach. `machine gone` of a revoked machine was refused; it now writes off its files, and leaves it revoked.

**Tests.** `tests/simulation/files/test_absent_disks.py`, "a revocation that is undone"; the simulator's fault `revocation_undone`.

**Cost.** To give up what only revoked machines hold takes `machine gone` as well.
