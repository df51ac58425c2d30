"""The Python client of a cluster's HTTP API. It finds the leader, and waits out a change of leader.

    client = Client.from_environment()
    run = client.submit(Path("quench.qasm"), Submission("any unique key", "quench", Truncation(64)))
    print(client.wait(run).observables)

Its files are these:

    calls.py       what can be asked of a cluster
    connection.py  getting a call through to the leader
    proof.py       telling the cluster from whoever else may have its port
    transport.py   going over to TLS when such a server asks for it
"""

from bondchain.client.calls import Client

__all__ = ["Client"]
