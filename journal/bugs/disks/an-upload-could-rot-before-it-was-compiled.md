# An upload could rot before it was compiled

**Fixed.** In the audit with seed 7401003 the leader's disk kept damaging files. A good start state was damaged in the leader's scratch folder, and its sender was told that it was no sound shard.
Worse, one flipped bit in an OpenQASM file turned `rx(1.25)` into `rx(3.25)`, and that circuit was confirmed. Release 0.2 had the same code.

**Cause.** Every saved file is named by its digest, but an upload got no digest until it was read back from the disk. It can lie there for minutes, while it waits for a compiler.

**Fix.** Each part is hashed as it arrives. All are held against that when their turn comes, the circuit again after it has been compiled or refused, and states and series again just before they are read. A difference is answered with 507, so the client sends it again.
The digest by which a repeated upload is known now comes from the same hashes, which saves the pass that the first check adds.

**What is left.** Between that check and the digest that names it, a compiled program or a checked shard lies on the disk for as long as the preparation takes. Programs and shards have checksums of their own.

**Test.** `tests/service/test_damaged_uploads.py`.
