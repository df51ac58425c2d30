# The API: one signature is both the check and the description

Limits on connections, uploads and large answers came later, in [hostile-clients.md](hostile-clients.md), and inventories as differences in [kept-runs.md](../surviving/kept-runs.md).

## The problem
Everything that crosses the API is already a msgspec struct, shared with the store and the nodes. The first API was FastAPI
with bodies decoded by hand, so its OpenAPI description said nothing about them. It also read an upload before it looked at the token.
And `bondchain run` waits for the API to start, so its imports are part of every short job.

## Options
| | Import, busy host | Description | Upload |
|---|---|---|---|
| FastAPI, with pydantic twins of our structs | 265 ms | true while the twins are kept alike | parsed before dependencies run |
| Starlette, with `service/http/routing.py` | 87 ms | generated from the structs that decode the request | ours to order |

We took the second, and removed FastAPI (last used in 9b5af99). The price is under 200 lines of routing of our own.

## Decisions
- **The client draws a token and sends its digest.** If the server drew it, a retry after a lost answer would leave a live token that nobody holds.
- **Tokens live in the ledger**, so the leader checks one with a dictionary lookup, and a revocation holds from its commit on. A cache
  over the store would have to be invalidated on every change of leader and every commit of unknown fate.
- **A follower never says 401 or 404.** Its copy may be older than the token or the run, and clients do not retry those.
- **A leader doubts itself when its lease is stale.** Otherwise one that wakes from a pause would deny a run that its successor has confirmed.
- **A paused coordinator is found by a second connection, not a timeout.** A compilation may take 15 minutes, and a paused process still
  accepts connections. So the client probes `/health` beside any call that lasts a second.
- **A form that is cut short is refused.** The first half of an OpenQASM file is often a valid circuit.
- **Compile turns:** two at once, two more for researchers who have none, and a freed turn to whoever has least. One researcher can delay only themselves.
- **Quotas refuse; nothing expires.** Deleting old results by age would bound the disks too, but a result cannot be recomputed for free and
  only its owner knows its worth. History is the exception: nobody needs the 9,000th checkpoint of a run that ended last month.
- Deleting a run with 10,000 events is one etcd transaction. Our members allow 100,000 operations, and a test does it on real etcd.

## A wrong guess: that only circuits are hostile
The circuit was compiled in a child process, but the *request* was checked in the coordinator. We sent four things four times at once, and
timed another researcher's two-qubit job, from submission to result (busy host; about 0.1 s when nothing else is sent):

| Sent | Median | Worst |
|---|---|---|
| 100,000 observables, checked in the coordinator | 2.85 s | 5.55 s |
| The same, checked in the compiler's child | 0.13 s | 1.22 s |
| 50 MiB made to look like multipart boundaries | 0.25 s | 0.39 s |
| 300 MiB of gates | 0.32 s | 0.42 s |

The leader also built a whole `Reader` to learn at which layers a run reads, and again for each result. Now it parses no observable, except an operator's.

## What kept runs cost
Submission to result for the two-qubit job took 0.11 s on an empty cluster, and 0.29 s (0.51 s at the 95th percentile) with 10,000 ended runs,
when the idle leader used 0.18 of a core and listing them all took 0.27 s. Most of that is whole inventories and the sweep for dead folders.
Sending inventories as differences would cut it; at these figures it was not worth a second kind of message. The sore point is a file keeper's first
scan, which syncs every folder: with 10,000 runs, the first result came 13 s after the cluster was started, and a change of leader repeats that scan.

## Not done
Connections that never send a request are not limited. Keep the API's port inside a trusted network.
