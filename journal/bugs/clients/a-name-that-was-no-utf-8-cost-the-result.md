# A name that was no UTF-8 cost the result

**How it showed.** A run in the command's own process ended in a `UnicodeEncodeError` after its last gate, if the command line named an observable in Latin-1. So did any name beyond ASCII with `LC_ALL=C PYTHONUTF8=0`. Commit 7a6028b3 printed the table. But there too, `--out` failed after the run, as it did if the name of the circuit's file was not UTF-8.

**Who found it.** An independent test of [another fix](a-name-that-stdout-could-not-encode.md), by a model.

**Cause.** Each such run now ends with a digest of its observables, for a later stage to check. That digest is of JSON, which cannot hold Python's stand-ins for such bytes.

**Fix.** Such an observable is refused before the run. In the names of files and folders that a result records, each such byte becomes `?`.
A first fix took the digest of escapes where JSON failed. That kept the table, but left `--out`, lists and clusters to fail, so it was taken back.

**Test.** The first two tests of `tests/cli/test_outputs.py`, whose four cases failed before.

**Cost.** A command that only printed its table under such a name is now refused. A result cannot find a state that was saved under such a path, so `--after` then needs `--start-state` too.

**A test of the fix,** by a model, found that the warning about a state that could not be saved still held such a path, and cost the result. It now has `?` too. A cluster cannot start in such a `--dir`, as in commit 7a6028b3. That was not traced.
