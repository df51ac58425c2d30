"""A node: the process that holds sites, applies gates to them, reads them and saves them.

`Node.handle` takes one event: orders, a packet from another node, a tick, or the end of a task. It returns
effects: messages to send, and tasks to start. Start with node.py for that, or with sites.py for what happens
to a site, at a cut and elsewhere.

    Node                node.py         follows orders, hands out threads, and reports
    ├─ TasksUnderWay    under_way.py    follows long tasks, stops them, and tells them from hung ones
    ├─ FileKeeper       file_keeper.py  fetches, checks and deletes the machine's files
    │  └─ FreshMark     fresh_mark.py   shows whether another machine shares its folder
    ├─ HeldFiles        held_files.py   stands in for a disk that takes no writes
    ├─ Pace             pace.py         measures the node's speed at large gates
    ├─ BatchShare       batches.py      in place of a RunShare, for the small members of a list
    └─ RunShare         share.py        one for each run: loads the node's sites, and describes them
       ├─ Control       control.py      after a failure, shows that the machine can compute
       ├─ WorkClock     work_clock.py   times the work that has been done since a checkpoint
       ├─ Links         link.py         deliver to other nodes exactly once. packets.py checks a guest's
       ├─ GroupLinks    group_links.py  are the same for what groups say
       ├─ Intake        intake.py       finds memory for what other nodes wish to send
       └─ NodeSites     sites.py        decides where each site stops, and where it goes next
          ├─ GateQueue  gates.py        makes the tasks that apply gates
          ├─ GroupWork  group.py        computes large gates together with other nodes
          │  ├─ SpreadGates  spread_gates.py  as an owner, deals their parts
          │  ├─ Parts        member.py        computes parts
          │  ├─ Bundles      bundles.py       holds what those have written, and serves it
          │  ├─ BlockFetcher fetching.py      gets blocks from their holders
          │  ├─ SpreadReadings  spread_readings.py  reads spread sites where their blocks are
          │  └─ Gathers      gathering.py     makes spread sites whole
          ├─ Readings   readings.py     makes the tasks that read the state
          ├─ Points     points.py       writes what was read
          └─ Saver      saving.py       writes checkpoints, also from the old values of retained.py

They all share what is in context.py. This folder may import the files of protocol/, but none of its other
subfolders, and none of them may import it.
"""
