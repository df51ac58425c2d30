# A call waited for an hour on a half-closed connection

**How it showed.** A firewall rejected the leader's answer to a submission, which closed only the leader's end. The run went ahead, but `submit` waited for its limit of an hour. Under load, a firewall that was up for 2 s held other calls for 32 and 47 s.

**Who found it.** An independent test of the core, by a model. 7a6028b3 has it too.

**Cause.** A client that awaits an answer sends nothing on that connection, so no reset reaches it. Its probes take another connection, and were all answered.

**Fix.** The client's sockets have TCP keep-alive after 5 s. The reset that this brings makes the client try again, with its ticket. A connection to a plain-HTTP proxy that keeps none open lacks it, but such a proxy is on the client's own host.

**Test.** `tests/test_client_transport.py`, which ended in the time-out before. With the firewall on real processes, `submit` now ends well.

**Cost.** One small packet every 5 s on a silent call.
