"""The leader's view of the machines, and its care of the files on them.

    roster.py        which nodes answer, and which may get work
    known_node.py    its entry for one node
    machines.py      which files are on which machine, and where a copy counts
    declarations.py  what the operator has said about machines
    guests.py        how much memory the reports of guests may take
    guest_files.py   how large the files that guests name may be
    replication.py   two copies of all that is saved
    losses.py        when a saved file counts as lost, and what its run then gives up
    disks.py         whose a data folder is, and which machines are really one
    lineage.py       noticing that the store is behind the disks
    evacuation.py    copying all files of one disk elsewhere, the least replaceable first
    racks.py         which machines should hold a file's copies
    scrubbing.py     looking over the files of runs that are not running, and finding dead folders
    backoff.py       whom to avoid, why, and until when
    broken_links.py  noticing that nodes cannot reach each other
    slowness.py      noticing a starved machine or a slow disk

It may import placement/ and the files of protocol/.
"""
