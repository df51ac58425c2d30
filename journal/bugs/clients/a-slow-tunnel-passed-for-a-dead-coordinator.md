# A slow tunnel passed for a dead coordinator

**This is fixed.**

**How it showed.** Through a model of `ssh -L` at 150 or 400 kB/s, `result --wait` never got a result of 4 MB, and `submit` of 3.6 MB failed. Plain HTTP did each in 15 to 36 s.

**Found by.** An independent test of the clients and connectors.

**Cause.** All connections of a tunnel share one queue. The client's probe waited behind the call's own bytes and missed its 2 s. The call was given up, and its repeat made the queue longer.

**Fix.** A probe that times out is forgiven if bytes have moved to or from that server meanwhile (`system/traffic.py`). The end of an upload lies in buffers, where no one sees it move.
So a client with one URL also waits for as long as a link of 100 kB/s would need for what is unanswered, up to 120 s. With several URLs it does not, since that would delay every move to a new leader.

**Test.** `test_a_calls_own_traffic_is_not_taken_for_a_dead_coordinator` in `tests/test_client.py`. It was not tried with a real `ssh`.

**Cost.** A lone coordinator that hangs during a large upload is reported up to two minutes later. A client that has several URLs behind one slow tunnel may still give up on an upload: give it the leader's alone.
