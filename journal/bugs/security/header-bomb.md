# A program of 88 KB added 1.5 GiB to the leader

**How it showed.** Its header listed 30 million qubits in a charge. NaN there gave a 500, and a name of 40 MB came back in a refusal.

**Found by.** The outside review of b0c0a14.

**Cause.** The header's labels change no gate, so nothing checked them, and the leader decodes the header.

**Fix.** A header of over 12 MiB is refused before it is decoded, wherever a program is opened, so also one that is saved already.
The symmetry and the other labels are checked. The compiler's messages are cut to 8,000 characters, and its reply is capped.

**Tests.** `tests/circuit/test_precompiled.py`, `tests/service/test_submitting.py`. **Cost.** One more pass over a program's index.

**Found later, by attacking the fix.** A header of 12 MiB could still list 2.4 million earlier values of bits: four uploads of 10 KB took the leader to 1.5 GiB, and it answered 503.
A header now has no more than the compiler writes. Settings of 16 MB with 3 million observables took 0.4 GiB each and held the leader for 2 s, so their values are counted
before they are decoded. A node decoded all the requests of a list at once, 20 times their size, and now decodes one at a time (`tests/runtime/test_tasks.py`).
