# A later stage read a bit as 0 if its register had moved

**This is fixed.**

**How it showed.** One stage left `c[0]` at 1. The next declared another register first, read `c[0]` as 0, and was not refused.

**Found by.** An independent test of earlier fixes, by a model.

**Cause.** `Past` knew bits only by their numbers.

**Fix.** A dynamic program notes its registers, and `Past` knows each bit by a digest of its name too. Bits outside registers have no name in Qiskit, so all share one. A result file from before 0.3 that does not tell its bits may have set any.
We first refused every read of an unwritten bit after any 1. That refuses `if (c == 1)` on a register that is wider than its use, which is common.

**Test.** `test_a_bit_is_known_by_its_name_wherever_its_register_is` and the two after it.

**Cost.** A stage that reads an unwritten lone bit is refused after any lone bit was left at 1.
