"""Serving HTTP so that no client can take the service from the others.

    routing.py        typed functions as endpoints
    front.py          the process that holds the connections, and hands calls on to the coordinator
    relayed.py        the coordinator's side of that
    link.py           the socket between the two
    pulse.py          what the front knows of the coordinator without asking
    connections.py    accepting and closing connections
    limits.py         more requests than can be answered at once
    large_answers.py  answers that take much memory, or much time

It may import whatever service/ may, and knows none of the endpoints.
"""
