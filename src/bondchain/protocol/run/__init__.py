"""The leader's control of one run that has nodes.

    state.py         the states of a run, and one table of their transitions
    controller.py    beginning and ending an attempt, for both kinds of run
    chain.py         steering the attempts of one chain: saving them, and moving their cuts
    arithmetic.py    what becomes of saved work under another arithmetic
    batches.py       steering the small members of a list, which are dealt out in batches
    begun_batches.py  checkpoints of the batches that take long
    participants.py  the nodes that take part in an attempt
    eligibility.py   which nodes the run may use just now
    progress.py      how far an attempt has got, how far it may go, and the time left
    work_by_layer.py  how much of its work lies beyond a checkpoint
    timeline.py      its bonds and cuts over time
    checkpoints.py   naming a checkpoint, and committing it
    second_copies.py the second writer of a spread site
    interval.py      how often that is done, by its cost and by how often attempts are lost
    run_ahead.py     keeping the next checkpoint within reach
    disk_room.py     telling early that its checkpoints will not fit on the disks
    haste.py         giving up some work, when people would else wait for gates of minutes
    health.py        whether an attempt should go on, wait, or be given up
    slow_links.py    noticing that it crawls because of its links
    stalls.py        what people are told when a run cannot start or cannot save
    standstill.py    what they are told when an attempt stands still, but is not to be given up
    escalation.py    the table of what follows from a lost attempt
    accusations.py   a second machine's word before a run is failed
    quarantine.py    carrying that out

It may import cluster/, placement/ and the files of protocol/.
"""
