"""The plain data that a client and the service send each other.

    submission.py  what is sent along with a circuit
    status.py      what people are told about runs and machines
    shards.py      the files of a state, and how to check one against its name
    answers.py     what else the service answers
    refusals.py    why the service says no
    long_task.py   how far a long gate, reading, load or write has got
    guest_names.py  the groups of guests
    link_speed.py  how fast a node reaches the others

It may import circuit/ and the numerical folders, but nothing of the client or the server.
"""
