"""A coordinator, and what it decides for the whole cluster while it leads.

    coordinator.py  taking the lead, and each round of decisions
    commands.py     what people ask for
    queue.py        the runs that wait for nodes
    jobs.py         which bond cap a ladder runs next
    orders.py       turning what is committed into orders for nodes
    containment.py  keeping a bug about one run from stopping the others
    handover.py     whether another coordinator should lead
    status.py       what people are told

It may import run/, cluster/, placement/ and the files of protocol/.
"""
