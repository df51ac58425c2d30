"""The plain data that a client and the service send each other.

    submission.py  what is sent along with a circuit
    answers.py     what the service answers
    refusals.py    why the service says no
    link_speed.py  how fast a node reaches the others

It may import circuit/ and the numerical folders, but nothing of the client or the server.
"""
