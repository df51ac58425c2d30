# The same stories on any processor

## The problem
Two scenes failed on one processor in every run, and passed on another. [Both](../bugs/tests/a-hung-read-was-never-let-go.md) were [wrong themselves](../bugs/tests/a-scene-destroyed-files-that-it-did-not-excuse.md),
but only in a schedule that the other processor never drew. Any change to the kernel's last bits would have dealt all 2,800 tests of the simulator anew.

## How bits reached the schedule
The kernel's builds for AVX2 and AVX-512 give the same bits. But the workloads' gates come from LAPACK's QR, and readings use BLAS, and those round by the processor.

1. **The digest in a file's name.** Names are sorted, and are hashed to choose a scan's order, a copy's receiver and its source.
2. **The size in a program's name.** A program has checksums of its matrices, and is compressed. Other bits gave up to 20 bytes more or fewer. The size also enters a run's lineage, and so its checkpoints' names.

I had expected only the first. With that one closed, 1 of 16 seeds still told another story.

## Options
| Option | Verdict |
|---|---|
| Run every scene under each build of the kernel | Three times the cost, and it misses BLAS, which was the cause |
| Make the gates without LAPACK | It leaves the kernel and the readings, whose bits change with the code |
| Take digests and sizes out of each hash in the protocol | Tried for the scan. There are a dozen such hashes, and each new one would be a leak |
| **Digests from the seed, and programs that are not compressed** (`harness/names.py`) | Chosen. Two substitutes, and the protocol runs unchanged |

A seeded digest is a hash of the seed and of the count of contents that were named before. Equal bytes still have equal names, and damage is found as before, as the real digest tells the contents apart.

## What it shows
`test_any_processor.py` compares the stories of twelve families under each build, with the gates changed in their last bit. In nine whole transcripts under the portable build and the fastest, the only line that differed printed an observable's value.

Numbers that decide something still decide: a tolerance that is met, a bond's rank, a measurement's outcome. They differ only if a value lies within rounding of its limit.
A change to the protocol, or to the size of a file, still deals the stories anew.
