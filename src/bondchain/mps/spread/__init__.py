"""One gate on several machines, whose sites stay where they were written. Nothing here waits or sends.

    header.py      a spread site: its header, and the bundles that hold its entries
    bundles.py     how blocks are cut out of bundles, and put together again
    orders.py      what a gate's owner and its parts tell each other
    plan.py        at the owner: from two headers and the parts' reports to two new headers
    components.py  a gate's components and parts, and what they cost
    timing.py      how long they would take on some nodes
    dealing.py     which node gets which part
    ordering.py    what each part is told, and the memory that it needs
    sheaves.py     which part finds which vectors, before the choice and after it
    part.py        at a member, or at the owner: the order of one part's steps
    steps.py       what those steps do

A *part* is some of a gate's components, or a *slice* of a large one. All parts are *weighed*, the owner
chooses what is kept, and all parts are *written*. However a gate is dealt, it has the bits of the whole gate,
whose arithmetic it uses (kernel/part.c, sheaves.c and script.c). Journal: journal/gate/spread-gates.md,
and replayed-layers.md and overlapping-stages.md beside it.

It may import the rest of mps/, and system/.
"""
