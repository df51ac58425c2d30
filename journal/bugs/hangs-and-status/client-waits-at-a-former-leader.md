# A client waited at a former leader, and gave up on a reopened run

**How it showed.** `submit` waited for up to an hour at a coordinator whose disk hung, while another led. `result --wait` ended with "it has not
ended" if a finished run lost a file between two of its calls.

**Found by.** The audit of b0c0a14.

**Cause.** The client's probes asked only whether the coordinator lived. And every refusal was final.

**Fix.** A call that needs the leader is left once its coordinator has said for 5 s that it does not lead. `Client.outcome` and `Client.state` wait
for a run that is under way again. `state` then goes on with the sites that it lacks, since the new shards may be cut elsewhere. An extension is still
an error.

**Tests.** `tests/test_client.py`, "has stopped leading"; `tests/service/test_queries.py`, "reopened".

**Cost.** An upload is sent again if its leader loses the store for more than 5 s.
