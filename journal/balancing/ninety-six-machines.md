# What traces of 768 cores showed, and what was tried on them

The pool, the exchange and the balancer had each been tried on at most 20 machines of 8 cores. This is what they did together on 96, with 1,500
qubits at bond 1,024. The machines were virtual. Eight dense gates at once took 3.1 to 3.6 s on them where one alone took 2.1 to 2.3 s.
Every figure is one run, and equal runs can differ by a tenth. All runs of one circuit gave the same state digest.

## Where the time went
Per cent of all cores, from `bondchain trace`. *Blocked* is a worker that has a task but no CPU: it waits for its helpers, for its turn,
or for the machine's other processes.

| | Gates and helping | Blocked | Wire | Idle |
|---|---|---|---|---|
| `lab`, at the cap | 88 to 91 | 8 to 10 | 1 | 0 to 1 |
| `lab`, while a checkpoint is written | 84 | 12 | 1, and 2 for the disk | 1 |
| `echo`, at the cap | 76 to 81 | 17 to 20 | 1 | 0 to 4 |
| `jump` | 13 | 0 | 1 | 86 |

So on an even load, waiting for a neighbour is gone. The machines' own tunnels took about 4% more, which shows as blocked.

## A late move cost more than the whole reading
`echo`'s last reading took 4.7 s, where 0.5 s was usual on 12 machines. The history showed why. One second before the last gate, the
balancer moved 345 sites to save "65%" of the little that was left. It priced a move by the CPU time of sending, 1 ms for each MiB, and these
links take 5 to 10.

| `echo`, 200 layers | Gates | Reading | Whole job | Layouts |
|---|---|---|---|---|
| Moves priced by CPU time (`62d3ac0`) | 21.0 s | 4.7 s | 26.9 s | 19 |
| Every move pays for the link (`35ea0e8`), but with 10 threads on 8 cores | 24.6 s | 0.6 s | 26.3 s | 8 |
| Only a move that is long beside the time left pays for it (`6fb1e36`) | 20.9 s | 1.0 s | **23.0 s** | 14 |
| Fixed cuts | 24.5 s | 0.9 s | 26.5 s | 1 |

The second row changed two things at once, so it only says that they do not help together. But `benchmarks/balance_model.py` also had that
price 5% slower on `lab` and `echo`. In mid-run a site on a link holds up little, because other gates go on. We kept the third.

The link's speed is a constant, 5 ns a byte. Measuring it would be better, and was not built.

## A narrow hot spot waits for the link, however it is cut
`jump` has two regions of 60 sites at bond 1,024 and 512. The balancer gave most machines a single site, and we took that for the
mistake. Neighbouring bonds never run at once, so a cut between them gains nothing, and doubles the bytes through each machine.
The balancer now keeps them together (`Options._costliest_pair_s`).

**That was no faster: 22.0 s before, and 22.0 s after.** We kept it because the same pace then takes about 60 machines and not 96.

Following the critical path back through a trace showed what we had missed. With two sites on a machine, the path crosses a cut in every
layer, and it finds the slowest link and stays there: a gate of 0.15 to 0.33 s, a crossing of 0.23 s, and back again, for 20 layers. With
four sites a machine has two gates in each layer, which takes as long. So a layer costs about twice a gate, until links are faster.
With crossings of 15 ms, as 10 Gbit/s would give, these gates would take about 11 s in all. That is projected.

The same trace had one gate of 7.5 s among hundreds of 0.2 s. We take it for the fallback to LAPACK's SVD, which runs on one thread. It did not
occur on the other seed, and we have not found which check the gate failed.

## What did not help
| Tried | With it | Without |
|---|---|---|
| A thread spins for 3 ms, not 0.2, before it sleeps, in case waking a virtual core is slow: `echo`; `jump` | 22.5 s; 21.7 s | 20.9 s; 22.0 s |
| No gate is urgent, on 12 machines: `lab`; `echo` | 37.0 s; 19.3 s | 40.3 s; 18.3 s |

Urgency loses on one and wins on the other, by about the noise. It stays because the faster the gates, the more the cuts matter, but
these runs do not prove that it pays.

## The full run
[docs/performance.md](../../docs/performance.md) has it. A rehearsal on 12 machines lost 9.3 and 15.7 s to destroyed machines and 3.3 s to a destroyed
leader. On 96, a machine cost 34 s, since checkpoints were 25 s apart and both losses came late in an interval. The run made 386 layouts in
525 s, which is more than machines' speeds should call for. `hotspot` on 96 one-core machines is no faster than in release 0.1, after
[four ways to cross a cut](../network/exchange.md) and [a new balancer](measured-balancing.md).
