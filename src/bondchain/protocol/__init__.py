"""Every decision of nodes and coordinators, as state machines with no sockets, files or clocks.

Each subfolder is one actor. node/ computes, and placement/ plans where. cluster/ tracks machines and files,
run/ controls one run, and leader/ drives those three. The files here are what they all share.

    messages.py       what crosses the network
    groups.py         what the nodes of groups add to that
    bounds.py         how large the values in those messages may be
    effects.py        what a state machine hears, and what it asks for
    tasks.py          the work that they ask for, as plain data
    ledger/           what the store holds
    migration.py      how a store of an earlier release is brought to that form
    restoration.py    what shows that a store has been put back
    revocations.py    which tokens and machines are shut out
    drafts.py         changes to the store, before they are committed
    layout.py         which node has which sites
    failures.py       the ways in which a node's work can fail
    timings.py        how long a node's gates have taken
    names.py          the ids of jobs and runs, and the tags that keep them apart
    files.py          how a machine's files are named
    permits.py        who may fetch them

It may import schemas/ and the numerical folders, but nothing that does I/O for a cluster.
"""
