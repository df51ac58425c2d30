# A second process holds the API's connections

## The problem
On 96 separate machines the leader sat at one core. When 39 researchers began to submit at once, it confirmed nothing for 43 s, and 35 calls gave up in their handshakes.

`python -m benchmarks.cluster.burst` is that scene on one host: 40 researchers with three small jobs each, beside a large run, and a machine that freezes. It was run on six cores of a shared host,
of which two were the leader's, two the 48 nodes', and two those of etcd, the followers, their compilers and the clients. At 37afcbba the interpreter was held for 58% of the time:

| Thread | Share of that |
|---|---|
| Ticks and reports | 49%, of which 8 points forecast each run's useful threads |
| The API's event loop: TLS, HTTP and the endpoints' own steps | 21% |
| Submissions | 10% |
| Results, calls to etcd, and the rest | 20% |

Nothing gave up there. Stopping the leader for three quarters of each 50 ms, with 32 nodes, brought the failure back: the last confirmation came after 42 s, 94 calls gave up, and the frozen machine was given up after 25 s.

## Options
1. **The whole service in another process,** with calls into the core and statuses from a snapshot. It would take up to half of the work off the interpreter. But some twenty modules read the ledger and the roster under the lock,
   and each would need a protocol and a rule for staleness. Not built.
2. **A proxy for TLS alone.** The leader would still parse HTTP and hold a socket for each client, and the pools of `connections.py` need to know each connection's user. Not built.
3. **A front that speaks TLS and HTTP, and hands calls on.** Chosen. No endpoint changes, and the pools and their limits move as they are. The event loop's share fell from 21% to 12%, and the front takes 0.14 of a core.

## The design
- **The front is a fork,** made before the coordinator has threads, so it imports nothing. A second fork would not be safe, and a fresh start would be a second way in. So if the front dies or freezes, the coordinator ends too, and the supervisor starts both.
  That costs a change of leader, as a kill did before.
- **`/health` comes from shared memory.** It claims the lead only until the last known lease ends. If the pulse is half a second old, the front answers only while the coordinator's CPU clock moves. So a frozen coordinator is silent, as before, and a busy one is not.
  Closing the probe's connection would tell clients sooner, but they grow more patient only after time-outs. A `/health` that asks for a proof needs the tokens, and goes to the coordinator.
- **Only 32 calls of token holders, and 8 of others, wait for the coordinator to take them.** The rest wait in the front, which forgets them if their clients leave.
- **Bodies are pulled.** No byte is read before the token is checked, and an answer's next piece is made only when the front has sent the last.
- **A token that was recognised in the last minute protects a new connection at once.** Otherwise a flood could displace it while the coordinator is busy. The coordinator still checks every call.
- **Tickets are now times of the monotonic clock,** since a call's ticket is from when its connection was opened, which only the front sees.

## What went wrong
- **We guessed that serving was what stopped the leader. It was not.** With the front alone, the throttled scene was no better: commits came up to 50 s apart, and the run was cut off after 280 s. The cause was
  [a backlog of reports](../bugs/hangs-and-status/a-leader-that-fell-behind-decoded-reports-for-ever.md). With that mended too, the throttled scene still had not drained after 150 s, and many fetches failed in it, whose cause was not looked for.
  Signals to 130 threads cost much of the leader's quarter themselves, so the benchmark now starves it with rival processes.
- **The first pulse went through the event loop.** On a starved host one round of that took many seconds, and `/health` waited up to 19 s.
- **The front first closed what it had inherited.** A stopped cluster's port was then still taken for a moment, and a test failed. The supervisor now waits for a child's forks too.
- **Changing threads after 20 ms, and not 1,** gave ticks a larger share in one starved run (0 calls gave up, against 11). One run proves little, and the lease's renewal needs the interpreter dozens of times, so it was not kept.

## Numbers
Each row is one run, and the two versions took turns. All results had the reference's digest. The host was shared, and two pairs prove little.

| Two cores, 48 nodes | The last of 120 confirmations | Gave up | Jobs a second | Slowest 1% | A machine given up (12.5 s is due) | The leader's cores |
|---|---|---|---|---|---|---|
| 37afcbba, for 30 s | 15.2 s | 0 | 6.9 | 20.5 s | 13.6 s | 0.98 |
| The front, the clock and the judges | 14.3 s | 0 | 7.2 | 15.9 s | 13.5 s | 0.88 + 0.14 |
| 37afcbba, for 20 s | 12.4 s | 0 | 6.0 | 21.2 s | 13.0 s | 0.89 |
| All changes | 14.5 s | 0 | 5.7 | 16.1 s | 13.3 s | 0.78 + 0.15 |

So **jobs a second have not risen** here. The slowest 1% is a quarter quicker.

| `--leader-cores 1 --head-cores 3 --machines 32` | The last confirmation | Gave up | Jobs a second | A machine given up | The leader's cores |
|---|---|---|---|---|---|
| Two rivals: 37afcbba | 34 s | 0 | 0.3 | 14.4 s | 0.31 |
| The front with its first pulse, and skipped reports | 48 s | 75 | 0.0 | 13.0 s | 0.15 + 0.05 |
| All changes | 37 s | 11 | 0.1 | 12.1 s | 0.19 + 0.11 |
| One rival, for 20 s: 37afcbba | 24 s | 0 | 0.6 | 15.0 s | 0.46 |
| All changes | 24 s | 0 | 0.3 | 12.1 s | 0.31 + 0.15 |

**A leader with a third of a core is no better off, and may be worse off:** the front takes its part of that third, and a newcomer's `/health` took up to 16 s, against 11. The two new runs with two rivals also timed their ticks.

`bondchain run --nodes 2` on a circuit of 12 qubits took 1.05 s against 1.00 before these changes, as medians of four that spread by 0.2 s. With a tolerance it took 1.43 s against 1.46, of three.

## What is left
The endpoints still run in the deciding interpreter, as do submissions' copies and small results, and a status that nobody has watched still waits for a tick.
A small job costs the leader about 0.1 s of CPU time, spread over hundreds of functions, so 20 jobs a second need option 1 and cheaper ticks as well.
In this scene the compilers' two cores set the pace, so it cannot show where the leader's own limit lies. That needs a larger host, as does the soak.
