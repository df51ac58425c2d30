"""The faults. Each is a function that harms the cluster, lasts for a while, and undoes what can be undone.

nemesis.py      strikes one after another, and chooses their victims
processes.py    kills, pauses and limits on memory
network.py      cuts
disks.py        disks that are lost, late, damaged, full or sick
operators.py    what an operator may do to machines, and the machines that they may let in
leaving.py      notice and drains, after which disks are wiped
verdicts.py     `machine gone`, said rightly and wrongly
stores.py       backups, older stores that are put back, and pruning
heirs.py        what happens to a kept state while another job copies it
members.py      members that come to harm in the middle of a spread gate
requests.py     what a researcher may ask for
"""

from collections.abc import Callable
from functools import partial

STUBBORN_S = 40
FAULTS: dict[str, tuple[Callable, set[str]]] = {}
# What the checker may assume about a kind of fault:
SINGLE = "single"  # It takes one process or machine, or must cause a failover. Work resumes while it lasts.
GENTLE = "gentle"  # It must cost no rollback.
ABSENT = "absent"  # The victim's nodes cannot be heard.
DISK = "disk"  # The victim loses files.
OVERLAPS = "overlaps"  # It may be combined with others.


def fault(name: str, *traits: str, **arguments: object) -> Callable:
    def register(function: Callable) -> Callable:
        FAULTS[name] = partial(function, **arguments), set(traits)
        return function

    return register
