# A hung read was never let go

**Fixed, in the test.** `test_a_worker_is_named_and_gets_no_sites_until_its_reads_return` failed on an AMD EPYC with AVX-512, and had passed elsewhere. The worker had no sites 15 s after its reads were to return.

**Cause.** They had not returned. The test let go of the files that the disk still listed. In this schedule the node hung in a shard of the first checkpoint, which was erased during the next 75 s.
So that read hung for ever, the node said so, and the leader rightly went on avoiding it. With that read let go, the worker has sites after 1.8 s.

**Fix.** The test lets go of all the files that it has made hang.

**Test.** `test_a_worker_stays_named_while_a_read_of_an_erased_file_hangs` has that schedule on any processor.

**Cost.** One more scene.
