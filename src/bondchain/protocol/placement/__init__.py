"""The planners, which say what nodes a run gets and where its cuts go. None of this changes the bits.

    scheduler.py   which nodes each run may use
    shares.py      how many threads each run gets
    parties.py     keeping quarantined runs apart from the others
    packing.py     moving runs of one node together
    steadiness.py  keeping runs on their nodes while others come and go

    balancer.py    when a run's cuts should move
    options.py     the layouts that it chooses from
    spares.py      the layout for a restart after a loss
    groups.py      cuts and sizes of groups, where a few large gates set the pace
    group_sizes.py  their sizes, as nodes come and go
    group_options.py  which nodes those groups get
    partition.py   dividing a chain among unequal nodes
    memory.py      what a node has room for
    memory_groups.py  groups for gates that fit a node only in parts
    forecast.py    where the work will be
    outlook.py     how large the bonds will be for the rest of the run
    coming_bonds.py  which of those bonds a layout should be made for
    speeds.py      how fast each node is
    crossing.py    what a cut costs

They may import the files of protocol/, but none of its other subfolders.
"""
