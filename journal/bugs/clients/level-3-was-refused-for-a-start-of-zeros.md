# Level 3 was refused for a start of zeros

**Found by** an independent test of the fixes to circuits, by a model.

**How it showed.** `transpile` at level 3 refused a backend with `start_bits="00"`.

**Cause.** Any bit string counted as a start other than |0...0>.

**Fix.** The backend looks at the bits.

**Test.** `test_a_start_of_zeros_is_transpiled_at_every_level` in tests/primitives/test_backend.py.

**Cost.** None.
