# A guest could fill a node's memory

**Found by.** An attack on the earlier fixes, by reading.

A node read a packet whole, up to 1 TiB, before it looked at whose run it was, and held one that came before its plan for 5 s.
So a guest could have a node killed for lack of memory. There were three more ways: a frame of one-byte values decodes to 70 times its size, each stream
had a thread and a megabyte or two, and a coordinator kept any number of guests' streams and read all of them before it ticked again.

**Fix** (`runtime/net/guests.py`). A guest's message is charged for its frame, for what that decodes to, and for each array, before any is taken.
A guest with no run on the node gets 4 MiB. One with a run gets what fits in the node's memory, and if a packet does not, that run gives way.
So it does too if another run's task does not fit, and the runs' own counts do not explain why. Of guests' packets, 32 MiB may wait for a plan.
One certificate has 256 streams at a node, and one more for each of its nodes that takes part in a run there. Without those, a run on more of Slurm's
guests than that lost attempt after attempt, as they all send their readings to one node (`test_each_partner_in_a_run_adds_a_stream_to_the_limit`).
A coordinator keeps 4,096 of guests, decodes no report to over 64 MiB, and gives guests turns of 50 ms.

**Tests.** `tests/runtime/net/test_guests.py`, `tests/service/test_guest_packets.py`, `tests/simulation/memory/test_guests_padding.py`.

**Cost.** The values in a guest's message are counted in Python, which takes about as long as placing its sites. A large packet of a guest that comes before its
plan is sent again. A plan says of each participant whether it is a guest, which has a default.

**Not taken.** A limit by the bond cap: pieces of readings and retained values have no simple bound, and a cap may be far above the bonds.
