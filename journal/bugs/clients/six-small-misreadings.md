# Six small misreadings of input

**Fixed.** Found by an independent test of the clients and connectors, by a model. A second `--start-bits` replaced the first. Plain OpenQASM 3 rounded integers above 2⁵³. The `Estimator` gave 0 for a non-Hermitian observable that had skipped validation. A Mac's `._sites-000000.npz` made a state unreadable. `Client.save_state` failed on a string. A circuit on `/dev/stdin` was called empty.

**Cause.** In turn: the option took one value, the bulk reader has only floats, the result had a real and an imaginary part under other names, hidden files were taken for shards, the string was not made a path, and the compiler's process has a standard input of its own.

**Fix.** The second start and the observable are refused. Large integers go to the full parser. Hidden files are passed over, and strings are taken. A file on a descriptor is copied for the compiler, and a pipe is refused as such.

**Test.** `tests/frontend/test_input_as_meant.py`.

**Cost.** None that was noticed.
