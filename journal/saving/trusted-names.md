# Names that are trusted use BLAKE3

**The problem.** A machine that needs a file takes it from any file with the same digest and size, whichever run that belongs to.
The digest was XXH3-128, chosen when the only enemy was a failing disk. But users choose the bytes of programs, requests and start
states, and every step of XXH3 can be undone. Somebody who knew which circuit a colleague would run made another valid program
with the same name in 0.1 s, and submitted it first. The colleague's run ended `done` with other numbers, and `verify` said ok.

**Options.** On one core of a Xeon with AVX-512 and SHA instructions, through Python, in pieces of 1 MiB:

| Hash | GB/s | 300 bytes, µs | A shard of 512 MiB, s |
|---|---|---|---|
| XXH3-128 | 40 | 0.2 | 0.01 |
| BLAKE3 | 6.8 | 0.7 | 0.08 |
| SHA-256 | 1.7 | 0.7 | 0.32 |
| SHA-256, with the SHA instructions switched off | 0.47 | 1.1 | 1.1 |
| BLAKE2b | 0.91 | 0.8 | 0.59 |

A shard is hashed at least three times for each checkpoint (written, served, received), and again whenever it is scrubbed, on cores
that gates could use. SHA-256 needs no new package, but is 4 to 14 times slower. BLAKE3 takes 1.3 ms to import. We keep all 256 bits, so that `b3sum` checks a file.

We also weighed keeping XXH3 and never sharing between runs. That would copy a program again for every run of a sweep, and would leave a
trap for the next feature that looks a file up by its content. Two hashes, one for inputs and one for shards, would be two mechanisms.

**Old files.** A name with 32 digits is still checked by XXH3, so finished runs stay readable and are still repaired. Such a name
stands in only for files of its own run (`files.sharing_key`), and no new file gets one. So a lookalike that was planted before the
upgrade reaches nobody. The price is that an old run cannot be submitted again under its key, as its inputs now have other names.

**The other hashes.**

| What | Hash | Why that is enough |
|---|---|---|
| Programs, requests, start states, shards, points | BLAKE3 | |
| Whether a key or a `--dir` holds the same run | Those names | |
| `program_digest` | BLAKE3, now over the matrices too | It used to see them only through a 64-bit checksum in each page, so a stronger hash of the pages alone would have cured nothing |
| That checksum, and a site's history | XXH3-64, a polynomial | They catch our own mistakes, inside a file whose name has been checked |
| `state_digest` | XXH3-128 | People compare it between honest runs. Nothing is looked up by it |
| Equal matrices in the compiler | Random, then compared in full | |
| Tokens | SHA-256 | |
