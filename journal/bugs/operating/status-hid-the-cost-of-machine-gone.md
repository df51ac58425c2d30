# Status offered `machine gone` without saying what it discards

**How it showed.** A long run lost half of its machines. Status told the operator to declare them gone, and the run then began again at gate 0.

**Found by.** A model, in a test of long runs under faults.

**Cause.** Five messages of a status offer the command, and none knew what the run would be left with.

**Fix.** One place adds the cost to any reason or warning of a job's status that names the command (`protocol/cluster/discards.py`). It applies the leader's own `give_up` to a draft that is thrown away, so the figures
cannot differ from what happens. It takes every file that is out of reach for given up. The four refusals that name the command say in words what goes, and the two that concern no single job point to the statuses.
The figures are not in the ledger's reason, since only the leader knows which files are in reach. A stale status says so.

**Test.** `tests/simulation/files/test_cost_of_gone.py`.

**Cost.** A status that offers the command looks up each of its job's saved files once. No other status does.
