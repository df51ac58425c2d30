# A measurement of a register tested its condition for each bit

**How it showed.** In OpenQASM 2, `x q; if(c==0) measure q->c;` gave 0001 for 1111.

**Found by.** The outside review of b0c0a14.

**Cause.** Qiskit's loader makes one `if` for each bit, and the first of them changes `c`.

**Fix.** `readers/mending.py` joins them again, by the statements of the text.

**Test.** `tests/circuit/readers/test_mending.py`.

**Cost.** None.
