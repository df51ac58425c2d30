"""The store: a small database that coordinators share, and that only the leader may change.

    store.py      what every store promises
    opening.py    opening the kind that a cluster's file names
    sqlite.py     the store for one host; etcd/ has the one for several
    writers.py    whether that store can be read beside those who write to it
    confirmed.py  how that store notices that it has lost commits
    founded.py    how a blank store knows that the cluster is not new
    counter.py    the small files in which those two keep their numbers
    reserve.py    the room that it keeps for when its disk is full
    backup.py     the file of a backup
    restored.py   what a restore changes in a backup's keys
    tokens.py     revoking all tokens of a store that has gone back in time
    folder.py     a coordinator's folder, and moving the store in it aside
    raw_keys.py   which jobs a store has, if it cannot be read for want of room
    cache.py      each coordinator's own copy of the ledger

It may import net/, and whatever runtime/ may.
"""
