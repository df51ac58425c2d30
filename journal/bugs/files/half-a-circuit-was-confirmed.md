# Half a circuit was confirmed

**Found by** a model's test of the operator's tools.

**How it showed.** Under a quota, with something in the trash, a program of 24,011 bytes was saved as 0 bytes on both machines. The job stayed `queued`.

**Cause.** A refused write is made again once the trash has given way, and the copy did not rewind its source. The file was then named after whatever it held, so it passed every later check.

**Fix.** No file is named after unchecked bytes. A copy opens its source at each try, and must fit a name that was worked out before: from the upload's own digest, or for a compiled file from a separate reading. Any other file notes a checksum of each write (`runtime/meant_file.py`), against which the reading that names it is held.
What the compiler's child writes to its scratch file is not compared with what it meant, as it gives no digest. A job that was confirmed with half a program before this fix must be cancelled and deleted.

**Test.** `tests/runtime/test_meant_file.py` spoils the k-th read or write of each way to save a file, for every k, in four ways.

**Cost.** Two passes of xxh3 over each new file, and one more reading of a compiled program. Saving 128 MiB took 173 to 202 ms of a core before and 159 to 231 ms after, and 1 KiB 1.5 to 1.8 ms and 1.4 to 1.8 ms, in three turns on a busy host.
