# A name that was no UTF-8 cost the result

**How it showed.** A run in the command's own process ended in a `UnicodeEncodeError` after its last gate, if the command line named an observable in Latin-1. So did any name beyond ASCII with `LC_ALL=C PYTHONUTF8=0`. Commit 7a6028b3 printed the table.

**Who found it.** An independent test of [another fix](a-name-that-stdout-could-not-encode.md), by a model.

**Cause.** Each such run now ends with a digest of its observables, for a later stage to check. That digest is of JSON, which cannot hold Python's stand-ins for such bytes.

**Fix.** Where JSON fails, the digest is of the sorted entries, with escapes. No other digest changes. Refusing the name would have turned away a command that used to work.

**Test.** `test_a_name_that_is_no_utf_8_is_printed_as_it_came` in `tests/cli/test_outputs.py`. It failed before.

**Cost.** None. As in commit 7a6028b3, such a name still fails with `--out`, in a list or on a cluster.
