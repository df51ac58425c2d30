"""How a cluster is described, for its own processes and for its operator.

    cluster.py       the one file that describes a cluster
    keys.py          the files that hold its secrets
    certificates.py  making and reading certificates
    servers.py       which servers a client may send its token to

It may import schemas/ and all that is below it, but nothing of the client or the server.
"""
