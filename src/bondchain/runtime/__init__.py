"""The processes that carry out what protocol/ decides.

All of a cluster's I/O is here, with the sockets in net/ and the database in store/.

    node.py         a node's process
    coordinator.py  a coordinator's process
    tickets.py      telling which of two calls began first
    revocations.py  keeping revocations outside the store
    tasks.py        doing the work that a state machine asks for
    members.py      worker processes for the small members of a list
    workshop.py     a coordinator's children, for work on large results
    disk.py         a machine's folder, where a file appears whole or not at all
    disk_room.py    how much room its file system has, as far as that is known
    trash.py        where deleted and pruned files wait in that folder
    trash_entries.py how they are named and listed there
    store_room.py   how that trash gives way to a store on the same disk
    formatting.py   the mark that tells a disk from a bare mount point
    etcd_headroom.py the room that its files leave to etcd
    hang_timer.py   noticing that a write or a read hangs
    hang_alarm.py   telling of a read that has stopped a node altogether
    impatient_disk.py a coordinator's disk, whose reads are given up if they hang
    checked_file.py an open file that gives only the bytes that were checked
    meant_file.py   a new file that is held against what was written to it
    watched_file.py an open file whose reads and writes can be followed and stopped
    poured_file.py  a file that is served from memory, while the disk takes no writes
    recorder.py     which tasks were under way when a node died
    trace.py        recording what a node's cores and links do

It may import protocol/, config/, schemas/, system/ and the numerical folders. It never loads the compiler.
"""
