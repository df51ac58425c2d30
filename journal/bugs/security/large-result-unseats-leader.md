# Fetching a large result unseated the leader, so that it could never be had

**How it showed.** A ZZ table of 3,000 qubits with error bars took the leader to 4.2 GiB, and it lost its lease.

**Cause.** The result was decoded, given its bars and encoded in the leader's process, in calls that hold the interpreter for
seconds. A tolerance's policy did the same with every point, and opening a list decoded the requests of all its members.

**Fix.** Work on more than 2 MiB of files is done in a child (`runtime/workshop.py`), one large piece at a time, and the answer is
sent from a file. The child keeps floats in arrays, writes its JSON in pieces (`results/compact.py`), and works out bars for 2¹⁹
values at a time. The leader decodes only the request of the member that it opens.

**Tests.** `tests/service/test_assembling.py`. It also shows that the child writes the same bytes as the plain way.

**Cost.** A result of over 2 MiB takes about half a second more, waits for others of its size, and needs room for its JSON on the
leader's disk until it has been sent. A tolerance with such points reads all of them afresh each time that it is asked.

**What did not do.** A child alone: the bars of the largest table took several gigabytes there too.
