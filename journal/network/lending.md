# A borrower recalls what is not delivered, and deals its parts a few at a time

A narrow chain or a hot spot has one or two large gates at a time. On 8 nodes of 4 threads, a Hubbard chain of 30 qubits at bond 8,192 kept
22% of the cores busy, and 44 of its 48 s of gates were one chain of gates. No layout can shorten that. `mps/loans/` cuts a gate into
parts that any machine can compute. This entry is about the nodes: who gets which part, and what happens when a lender fails.

## Faults: two cures, and no special cases

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Who waits for a lender? | Nobody. Each step is a task, and the borrower is a state machine | A call from the kernel that blocks, as in the prototype | The simulator can drive it, and no thread is lost to a silent lender |
| How does the node see a lent gate? | As one `RunGate`, whose watch the borrower serves | A new kind of work in `GateQueue` | Progress, cancelling, suspending and draining needed no new code |
| A lost request or answer | Is not sent again. It looks like a slow lender | The link that sites take | TCP loses one only with its connection, and the cure for a slow lender is needed anyway |
| Where does a recalled part go? | To the owner | Another lender, or a race | It ends for certain, and a part that crashes its machine harms one lender only |
| A wrong answer, or an owner without memory | The gate runs whole | Doing that part again | That lender's weights have already decided what all parts keep. A whole gate can also do with less memory |
| Who frees a loan? | The lender, when a repeated list lacks it or stops coming | A message that ends it | It needs no reliable delivery, as with [orders](orders-and-reports.md) |

A lender has failed if it counts no work for 2 s beyond the time of its bytes, or if it is later than twice its estimate plus what its parts
would take at home. It is then shunned for ten times as long as it was waited for, which bounds what one bad machine can cost.
A lender that also owns sites is a participant like any other, and its death does end the attempt.

## The roofline

One real gate of each kind, on 4 threads of a shared AMD EPYC with AVX-512. These are local, single measurements.

| | Two charges, 8,192 | U(1), 4,096 |
|---|---|---|
| The whole gate | 700 ms | 1,380 ms |
| Its largest component, as a share of the work | 19% | 36% |
| That component alone on the 4 threads | 215 ms | 540 ms |
| All parts, one after another | 1,070 ms | 1,600 ms |
| A site; all requests; all answers | 87; 341; 172 MiB | 79; 311; 158 MiB |
| At 10 Gbit/s: a site; all requests and answers | 73 ms; 430 ms | 66 ms; 390 ms |
| The owner's cores and its link both always busy | 265 ms | 305 ms |
| The bound on the gain, with one site crossing in each layer | 2.3 | 2.4 |

So the link bounds the first, and the largest component the second. Two things that we had guessed wrong show here. Requests are four sites and not two, as
each block reaches two components. And four threads make a lone component only 2.3 to 3 times as fast, but a whole gate 3.6 times,
because its components fill each other's gaps. A lender therefore wants two parts at once.

## Dealing

Most of this was tuned on six cores, with the real cluster of 8 nodes at bond 4,096, whose tasks were drawn out by sleeping and whose link was slowed to match.
Those figures are local single runs, on a host whose load moved them by a tenth. They are seconds of gates.

| Change | Before | After | Commit |
|---|---|---|---|
| The first design: each part, costliest first, goes where the gate then ends soonest | | | 47d57385 |
| Lend the large parts and keep the small ones, and send the largest request first. The pretended link also stopped adding its time to that of TLS. Not drawn out: 6 nodes, 16.7 s without lending | 25.6 | 17.8 | 67ec1799 |
| Use as few lenders as do within 6%, and leave the others to the next gate. Not timed alone; with it, 32 cores gained 1.33 times. Since removed | | | d5591220 |
| Deal a few parts at a time, from fresh offers. Without lending: 31.9 | 22.5 | 19.6 | 0a2cd3e4 |
| The same for a hot region with three large gates, which is short of cores. Without lending: 26.9 | 16.3 | 16.8 | |
| Take like machines for equally fast | 19.6 to 22.4 | 20.6 | 688937fd |
| Count the wait for offers from the next tick. From here on, four threads were imitated. Without lending: 30.8 | 15.9, 19.2 | 14.7, 15.7 | 1f6d6f0e |
| Plan with a lone step's lower speed | 14.8 | 14.7, 15.7 | 1f6d6f0e |
| Two requests under way in place of three. Not kept | 14.7, 15.7 | 15.5 | |

- **Gates begin together.** We had thought that two borrowers would seldom ask within the same few milliseconds. But the two sites of one gate make
  two others ready, so it happens in every second layer. Both saw the same lenders idle, and each gate then waited at its barrier for a small part behind the
  other's large one. Requests take turns on the link anyway, so it costs nothing to decide on each as late as that allows.
- **A lender's own work must go first.** At first a loan always had one thread. On a node of one thread it kept a gate of 21 ms waiting for 670.
- **Speeds fed back.** The owner keeps the small parts, which take longer than their cost says. So it measured 0.36 where its lenders measured 0.6, and lent even the largest part.
- **A late tick looked like silence.** About one large gate in fifteen ran whole, because the clock's step after it had asked was longer than the wait for offers.

Equal speeds and the lone step's speed gained nothing beyond the noise. The first stays because it stops that feedback, and the second because it errs against lending on slow links.

## On 32 cores

    python -m benchmarks.lending short_chain hot_region --size full --layers 10

| Job | Seconds with `--no-lend` | With lenders | Gain | Seconds of gates with `--no-lend` | With lenders | Gain |
|---|---|---|---|---|---|---|
| `short_chain`, 8,192 | 42.2 (39.9-44.2) | 29.5 (28.1-33.3) | 1.43 | 39.2 (36.4-39.5) | 25.9 (25.6-30.1) | 1.51 |
| `hot_region`, 4,096 | 39.9 (39.4-43.9) | 28.4 (26.4-30.7) | 1.40 | 36.5 (35.9-37.6) | 24.7 (22.9-26.4) | 1.48 |

These are 8 nodes of 4 threads, with `BONDCHAIN_LINK=10,0.2`. Measured at e558c073, on 32 virtual cores of an AMD EPYC with AVX2.
Each figure is the median of three runs in turn, with the least and the most. All gave the same bits.

**The aim was 1.8, and both miss it.** The drawn-out cluster had promised 2.0 for each. What we know of the gap:

- **The same gates take 26% and 34% more CPU time:** 353 s for 280, and 368 for 275. A lone component uses its threads less well, and this host's cores
  [slow each other down](../gate/loans.md), which separate machines would not. We have not told the two apart. TLS on 10 Gbit/s and fresh pages also raise the system's time from about 14 s to 37.
- **So the hot region's bound is lower there.** Its chain of longest steps was 16.3 s, which with 1 s of crossings allows 2.1. The gates took 1.4 times that.
- **The short chain has too few lenders for its bound.** Three or four nodes own sites, and two or three gates share the rest. All its CPU time on all 32 cores would take 15 s, and the gates took 1.7 times that.
- **Most large gates of the short chain first fail a try in single precision,** at its last check. That is four barriers and half as many bytes again. At bond 4,096, the drawn-out
  cluster gained 1.6 with those tries. Its 2.0 was in double precision alone, and with imitated threads.
  [A later count](../gate/vain-tries.md) found nine such tries at 4,096. At 8,192 it found only three, which fail at an earlier check and take 2% of the gates' time. So they explain little of the gap there.

No trace was taken on 32 cores, and that is the next thing to do. The drawn-out traces show lenders idle for half the time: at each barrier, while a site crosses, and while the owner accepts the last answers.

## Not done

- **Results do not go straight to the next gate's node.** The owner probes every answer and must hold the new sites for checkpoints, and each new block is wanted by two
  parts of the next gate, which are not dealt yet. It would save the site's crossing: 70 ms of a layer.
- **Loans spare the owner's memory only for speed.** Lenders merge, so the owner holds no lent matrix. But a gate that does not fit whole still fails if a lender is lost.

## Fresh seeds

20,000 seeds were run at e3fba977 and 952f0e1f, from 860,000 and 870,000 on in twelve families, 17,600 of them with loans. Two failed, both for [a drain that had been ended](../bugs/operating/serve-was-forgotten-after-gone.md), and neither for a loan.
Seed 10000000000001001000, with 1,000 nodes, passed in 543 s, against 126 s without loans. Over a quarter of a sample of that time went into lenders' offers.
