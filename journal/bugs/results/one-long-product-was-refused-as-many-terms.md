# One long product was refused as too many terms

**How it showed.** `n0 n1 ... n23` was refused: "more than 131,072 terms".

**Who found it.** A model, in trying public bug reports against other simulators.

**Cause.** Each of k ladder operators was written as two Pauli matrices, which made 2^k strings.

**Fix.** Where the strings of a request do not fit, its products stay whole: each is multiplied out to one letter on a qubit, and read by one open string. Keeping all products of over two factors whole would be simpler and faster. But stored results have probes at the ends of each Pauli string, and standard errors that count those strings, so they would no longer open as they were.

**Test.** `tests/readout/test_whole_products.py` holds random products against state vectors.

**Cost.** Requests that ran before have the same bits and speed, so 16 factors still take half a minute. One that was refused may be parsed twice. Projectors along X and Y have no letter in the language, and keep their limit.
