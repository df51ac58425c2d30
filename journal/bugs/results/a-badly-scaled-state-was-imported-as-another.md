# A badly scaled state was imported as another

**Fixed.** Found by an independent test of the clients, by a model. A kink on 100 qubits, with entries from 1e-31 to 1, came out at qubit 25 for 50.

**Cause.** All states of a bond were scaled by one number. One that was light on the right underflowed, though the sites on the left made it the heaviest.

**Fix.** Each state of a bond has its own power of two, and is judged by itself when it cancels to rounding.

**Test.** `tests/reference/test_gauge.py`, with random scales on up to 1,500 qubits.

**Cost.** About ten more passes over each imported site. An imported state changes in its last bits.
