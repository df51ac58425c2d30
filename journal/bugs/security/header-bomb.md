# A program of 88 KB added 1.5 GiB to the leader

**How it showed.** Its header listed 30 million qubits in a charge. NaN there gave a 500, and a name of 40 MB came back in a refusal.

**Cause.** The header's labels change no gate, so nothing checked them, and the leader decodes the header.

**Fix.** A header of over 12 MiB is refused before it is decoded, wherever a program is opened, so also one that is saved already.
The symmetry and the other labels are checked. The compiler's messages are cut to 8,000 characters, and its reply is capped.

**Tests.** `tests/circuit/test_precompiled.py`, `tests/service/test_submitting.py`. **Cost.** One more pass over a program's index.
