"""The store on etcd, and the guard that keeps a member with an old or empty disk from voting.

    store.py        the store itself
    client.py       calls to etcd
    room.py         how full it is
    full_disk.py    going on when its disk is full
    padding.py      bounding its memory
    doorkeeper.py   bounding its connections
    founding.py     founding a store from a backup
    process.py      running the etcd program
    member.py       the guard, which starts one member and keeps it healthy
    start_rules.py  when a member may start
    origin.py       which store a member's disk holds
    survey.py       how coordinators and their guards ask each other
    log.py          reading the log on a member's disk, and founding the store anew from it
    database.py     how much of that log its database has, and its records
    resting_copy.py stale reads from that database, while the member may not start

It may import runtime/store/store.py, net/, and whatever runtime/ may.
"""
