"""A node: the process that holds sites, applies gates to them, reads them and saves them.

`Node.handle` takes one event: orders, a packet from another node, a tick, or the end of a task. It returns
effects: messages to send, and tasks to start. Start with node.py for that, or with sites.py for what happens
to a site, at a cut and elsewhere.

    Node                node.py         follows orders, hands out threads, and reports
    ├─ TasksUnderWay    under_way.py    follows long tasks, stops them, and tells them from hung ones
    ├─ FileKeeper       file_keeper.py  fetches, checks and deletes the machine's files
    │  └─ FreshMark     fresh_mark.py   shows whether another machine shares its folder
    ├─ HeldFiles        held_files.py   stands in for a disk that takes no writes
    ├─ Borrower         borrower.py     has other nodes do parts of large gates, where dealing.py says it pays
    │  ├─ LentGate      lent_gate.py    makes the tasks of one such gate
    │  └─ Account       accounts.py     follows one lender, and says when to give up on it
    ├─ Lender           lender.py       does parts of other nodes' gates
    ├─ Pace             pace.py         measures the node's speed, for both
    ├─ BatchShare       batches.py      in place of a RunShare, for the small members of a list
    └─ RunShare         share.py        one for each run: loads the node's sites, and describes them
       ├─ Control       control.py      after a failure, shows that the machine can compute
       ├─ WorkClock     work_clock.py   times the work that has been done since a checkpoint
       ├─ Links         link.py         deliver to other nodes exactly once. packets.py checks a guest's
       ├─ Intake        intake.py       finds memory for what other nodes wish to send
       └─ NodeSites     sites.py        decides where each site stops, and where it goes next
          ├─ GateQueue  gates.py        makes the tasks that apply gates
          ├─ Readings   readings.py     makes the tasks that read the state
          ├─ Points     points.py       writes what was read
          └─ Saver      saving.py       writes checkpoints, also from the old values of retained.py

They all share what is in context.py. This folder may import the files of protocol/, but none of its other
subfolders, and none of them may import it.
"""
