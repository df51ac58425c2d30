# A guest could name a huge file

**How it showed.** A guest in a run of 8 qubits reported a shard of 100 GB, and other machines were ordered to fetch it. A fetch writes as many bytes
as the name says before it checks them. Points and batches were alike, and so were ever new names of a modest size, as each copy stays until its folder is dead.
And a guest that sent four files slowly enough kept a machine from fetching or deleting anything else.

**Found by.** Not recorded.

**Cause.** [The check of names](../files/a-guest-could-name-any-file.md) looked at the folder and the suffix, and not at the size or the number.

**Fix.** Each checkpoint, the points of each attempt, and each batch have an allowance of bytes and of files, which follows from the sites, the cap and the request
(`protocol/cluster/guest_files.py`). A guest that passes it is ignored for 30 s, and status says to revoke it. Only two of a machine's four transfers may be from guests.

At first a shard's allowance left out the classical bits, so an honest guest was ignored at each checkpoint of a short chain with some 75,000 of them. They count now.

**Tests.** `tests/protocol/cluster/test_guest_files.py`; `tests/simulation/files/test_guests_files.py`; `test_guests_that_never_deliver_leave_room_for_other_copies`.

**Cost.** Shards leave guests two at a time for each machine that stores them. A transfer says whether it is from a guest, which has a default.

**What a guest can still take** is a small multiple of what the run may need at its cap, which for points is a gigabyte or more.
