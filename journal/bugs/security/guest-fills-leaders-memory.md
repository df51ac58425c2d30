# A guest could fill the leader's memory

**Found by.** Reading, while fixing the other bugs of guests.

Each report of a guest was bounded, at 16 MiB, but their sum was not. The leader kept every name that a file keeper
listed, the last report of each of up to 2,048 guest nodes, and half a report for each open stream.

**Fix.** All guests share an allowance of 512 MiB, and one machine may list 2¹⁸ files (`protocol/cluster/guests.py`). The machines that take most are forgotten,
and ignored for 30 s. Unfinished reports of guests may take 256 MiB, and beyond that the oldest stream is closed.

**Tests.** `tests/protocol/leader/test_guests.py`, `test_guests_cannot_fill_an_inbox_with_halves_of_reports`.

**Cost.** An honest guest with more files than that gets no lasting work until it is started afresh. Each report of a guest is encoded once more, to be measured.
