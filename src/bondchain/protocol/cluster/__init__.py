"""The leader's view of the machines, and its care of the files on them.

    roster.py        which nodes answer, and which may get work
    known_node.py    its entry for one node
    obeyed_terms.py  whether they have had orders from a later leader
    machines.py      which files are on which machine, and where a copy counts
    declarations.py  what the operator has said about machines
    guests.py        how much memory the reports of guests may take
    guest_files.py   how large the files that guests name may be
    replication.py   getting a file onto two machines, or three
    saving_elsewhere.py  the same for a file whose maker's disk is sick
    review.py        one look at all that a run has saved: repairs, third copies and losses
    losses.py        when a saved file counts as lost
    giving_up.py     what its run then goes on without, and how it takes that back
    discards.py      telling what `machine gone` would make a job give up
    reach.py         which saved files cannot be fetched just now
    disks.py         whose a data folder is, and which machines are really one
    unneeded.py      which files are dead, which are leftovers, and which are strays
    leftovers.py     what work a leftover holds, and how that compares with what its run has saved
    tombstones.py    whether a disk shows that another store has got further with a deleted job
    strays.py        the runs on the disks that the store does not know
    evacuation.py    copying all files of one disk elsewhere, last copies first
    receivers.py     which machine is asked for such a copy, and when another is
    rescues.py       the same for last copies under notice, by how fast each fetch goes
    leaving_links.py  which of the machines under notice sends each
    racks.py         which machines should hold a file's copies
    room.py          keeping copies off disks that are short of room
    thinning.py      giving up older checkpoints before a disk has to erase from its trash
    scrubbing.py     looking over the files of runs that are not running
    outages.py       putting aside the nodes that cost more time than they are worth
    backoff.py       whom to avoid, why, and until when
    broken_links.py  noticing that nodes cannot reach each other
    slowness.py      noticing a starved machine or a slow disk
    slow_sources.py  leaving a holder whose bytes only trickle

It may import placement/ and the files of protocol/.
"""
