# Native gates got the noise of gates that were not in the file

**How it showed.** With noise only on `rz`, Z after `U1q`, `prx` or `ms` was 0.3 for 0.98.

**Found by.** An independent test of the compiler, by a model.

**Cause.** The definitions that we add to a file looked like the user's blocks, and were opened.

**Fix.** The rewriting lists the gates that it has supplied, and each is one gate, also in a sweep.

**Test.** `test_the_parts_of_a_native_gate_get_no_noise`, in `tests/circuit/readers/test_noise_places.py`.

**Cost.** A model that counted on the parts must name the gate. `ZZ` no longer gets the noise of `rzz`.

**A regression.** An independent test of this fix, by a model, found that a sound folder of 7a6028b3 with `xy` and `ms` under noise was refused, since those gates are now fused first. The search for a saved run leaves them unfused. It shares its way and its test with [the known bits](known-bits-were-drawn.md).
