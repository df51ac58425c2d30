# A tunnel to a cluster's old port showed the token

**Found by.** A reading of the project's own records: [the design](../../sharing/a-stopped-clusters-port.md) called it unpreventable.

**How it showed.** Another program took a stopped cluster's port, and the cluster moved. A researcher changed only the near end of her tunnel. That program passed the challenge on, and then read her token.

**Cause.** The proof was bound only to the number of a port, and what followed it was in the clear.

**Fix.** A cluster that has moved puts the certificate of its authority into the proof. Our client then calls the same port again with TLS, and trusts only that (`client/transport.py`).
Whoever passes the calls on reads nothing. No user needs a file or another URL.

Earlier clients still get the plain proof, so a thief could ask for one and hand it to ours. A parameter would not do, as he could drop it. So the challenge itself says that its client can use TLS.
TLS for every cluster would have broken proxies that read HTTP, and nobody can stand before a cluster that still has its first port.

**Test.** `tests/service/test_plain_http.py`.

**Cost.** After a move: one more connection for each client, a handshake for each connection, and a certificate to make. A proxy that reads HTTP then no longer works.

**What is left.** A cluster whose port was changed by hand does not know that it has moved. Before any move, a proxy that closes each connection gets the token on a second one, a moment after the proof.
