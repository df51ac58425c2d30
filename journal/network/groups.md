# Groups: headers travel, and blocks stay

**This is a design. Only its first step is built:** [a gate needs no whole site](../gate/no-whole-sites.md). The rest is to replace [lending](lending.md), in the change that makes it the default.

## The problem

A narrow chain has 16 to 45 large gates in a layer, so the chain of gates sets its time. Lending spreads a gate, but every part crosses the owner's link twice, and the owner checks and copies all that comes back.
For the largest gates of five quenches at bonds of 660 to 3,900, that handling takes one core 0.1 to 1.4 times as long as the slowest steps do, before any byte is sent. With U(1) or two charges it is 0.9 to 1.4.

A prototype, which is not in this repository, let machines fetch blocks from each other. It had the reference's bits, and no TLS. These are its seconds of gates on a busy host, with links scaled to stand for 2 and 10 Gbit/s.

| Job, machines | Whole gates | Lending | Groups |
|---|---|---|---|
| Two charges at 2,048, 18 | 64, 55 | 61, 39 | 41, 38 |
| U(1) at 2,048, 10 | 117, 98 | 121, 53 | 57, 44 |
| Dense at 512, 12, in slices | 35, 31 | 93, 35 | 49, 27 |

## Words

| | |
|---|---|
| *Group* | The owner of a range, and its *members*. A node is in one group of a run, so a member owns no sites |
| *Bundle* | What one part wrote of one new site: one immutable array with its own table, as `WRITE` in `kernel/loan.c` makes it. It stays with its *holder* |
| *Header* | A `Site` without entries, and a list of its bundles. It is what is owned, placed and sent |
| *Spread site* | One that is a header and bundles. All others are whole, as today |
| To *gather* | To fetch all bundles of a spread site, and make it whole on one node |

## What the three tracks agree on first

These types are written before the work is split. They go in `mps/spread/header.py` and `protocol/groups.py`.

    BundleName   site, clock, try, part        Within one attempt. `try` counts every new dealing of the gate.
    Bundle       name, holder, table, slice    The slice, as (index, count), says which states of the new bond it has.
    Spread       bundles, row_factors          The factors are compensation's, or None.

    TrackedSite  + spread: Spread | None       With it, `site.tensor.data` is empty, but has its type.
                 + gather_count: int           How many gathers have begun from this value.
    Range        + members: tuple[str, ...] = ()

All messages are payloads of the attempt's links (`protocol/node/link.py`). So each comes exactly once, belongs to one attempt, and waits for room. No offers, lists, time-outs or recalls are needed.

| Message | From, to | It holds |
|---|---|---|
| `Compute` | Owner, member | The gate's name and rank, `PartTerms`, the matrix, both old tables and Schmidt values, the bundles that the part reads, and the nodes of its other slices |
| `Fetch`, `Blocks` | Reader, holder, and back | A bundle's name, places, rows and a precision; then those entries |
| `Rows` | Slice, slice | Rows of the matrix, of the Gram matrix or of the vectors |
| `Weighed` | Member, owner | The weighings and the images, or that a check has failed; its times |
| `Write`, `Drop` | Owner, member | The `GateChoice`; or that this try is over, and its bundles with it |
| `Written` | Member, owner | The tallies and the tables of its two bundles, or that a check has failed; its times; its free memory |
| `Release`, `Gathered` | Any node, holder | A site and a clock, the first with `gather_count` |

`Blocks` and `Rows` go on a second link to each peer, with the stream that cargoes have today (`runtime/net/peers.py`). Otherwise a `Write` would wait behind hundreds of megabytes.
They give way by the gate's rank, which is its layer and then its size, and no longer by their own size (`runtime/net/precedence.py`).

## One gate

1. `GateQueue` has both sites. If the gate is not foreseen to gain 1.25 times, it runs whole, after any spread site has been gathered. So do fans, recipes, gates in suspect layers, and a pair that is wiped out.
2. A whole old site becomes one bundle that its owner holds, with no copy. The owner replays the gate on the headers (`kernel/script.c`), finds the components, and deals them.
3. Each member is granted the part's memory, fetches its blocks, merges, and sends `Weighed`.
4. The owner replays again. It sends `Write`, or else `Drop` and the next try's `Compute`.
5. Members write, keep their bundles, and send `Written`. The owner adds up the tallies and images, and replays a last time. That can fail too (`charge_residual`), which leads back to step 4's `Drop`.
6. The new headers go to `NodeSites._place`. The owner sends `Release` for both old sites.

**Dealing.** The largest component goes first, to the node with the least load plus half the time of the bytes that it lacks. Loads count all of the group's gates, and go by measured speed (`protocol/node/pace.py`).
A component is sliced if it exceeds 1.25 times a fair share. The owner computes too.

**Memory.** A weighed part holds its memory until all parts of its gate are weighed. If members admitted parts by themselves, two gates could wait for each other for ever. So the owner keeps the books:
it deals a gate only once every part fits beside that member's bundles and other parts (`Loan.bytes`, and the fetched blocks). This is why a node is in only one group.
A gate that does not fit into an idle group fails the attempt as out of memory, like a whole one today.

**Freeing.** A holder frees a site's bundles once it has the `Release`, and as many `Gathered` as that counts. They may come in any order. A site that is gathered for a whole gate is released at once.
Copies that a member has fetched go with its part. All else goes with the attempt's `RunShare`.

**Gathering.** `Saver.offer` and `Readings.offer` take a site's value today. For a spread site they begin a gather, and take the value when it is whole. Shards, digests and readings then stay as they are.
A checkpoint's gather goes to the member that holds most of the site, which writes the shard, so that the group's disks and links share the work. That site must fit that one machine, though its gate need not.
A spread site is always too large to be retained. After its last gate it is gathered at its owner. A restart loads whole sites at their owners, and their first gates spread them.

**Leaving.** Members are `participants` of the `AttemptPlan`, so their silence pauses the run, and their loss ends the attempt. A member leaves as an owner does: a new layout no longer names it, and it stays until it is empty.
Its parts end, or are dropped and dealt again if it is `hurried`. Whoever places a header that names a node outside the layout has those bundles moved, even if the site is parked. A move is a fetch by the new holder, then a new
header, then a `Release` to the old one. `NodeSites.is_empty` counts bundles and parts. A guest, a machine that fails often, and a node of a run in quarantine are never members, and no header is sent to a guest.

## The tracks

### A. Arithmetic: `mps/spread/`, from `mps/loans/`

| Today | Then |
|---|---|
| `parts.py`, `steps.py` | They stay, without tokens, digests, fresh steps and parcels. A step takes arrays |
| `owner.py`, `rounds.py` | `plan.py`: a pure object from two headers and the reports to the next orders, or the new headers |
| `assembly.py`, `CutGate.sent_site` | `bundles.py`: cut blocks out of a bundle, and put fetched ones together as a part's tensor or a whole one |
| `slicing.py`, `protocol/node/dealing.py` | `dealing.py` |
| `checks.py`, `parcels.py` | They go. Members are trusted as owners are, and TLS guards the bytes |

The kernel needs four changes.

- `read_tensor` in `module.c` must take a header, for `advance_lent` and `plan_loan`. Neither reads an old entry, but both insist on having them. `BlockTensor.nbytes` and `fill` must go by the table.
- `script.c` must give the new tables and Schmidt values without allocating the sites, and give compensation's factors instead of applying them. Whoever puts blocks together applies them, **in the kernel and in the site's own precision**, before any conversion.
  NumPy would keep denormals that the kernel flushes.
- **Slices must exchange their vectors,** as a third kind of `Rows`. Each then runs the whole gate's `passes_probe`, so the owner's `do_slices_pass` and its margin go. `tally_residual_of_slice` then takes the vectors instead of finding them all.
  Until then a slice can find them all, as that function does. Without one of the two, a sliced gate has no check.
- For streaming, `is_in_order` in `loan.c` must allow an action to be repeated on further rows. That comes last, and so does one reducer for all slices.

`tests/mps/loans/test_any_dealing.py` is the test to carry over: chains of gates on bundles, with no gather between them. A part reads the blocks of `GatePart.places`, which include those that it only probes.

### B. Nodes: `protocol/node/`, `runtime/`

`borrower.py`, `lender.py`, `accounts.py`, `lent_gate.py`, `dealing.py` and `protocol/loans.py` go, with their part of `node.py`, and the `LoanTask`s. They belong to the node. Their successors belong to `NodeSites`, and so end with the attempt:

| File | Its job |
|---|---|
| `spread_gates.py` | The owner: steps 2 to 6, and the books of load and memory. It stands in for the thread of a `RunGate`, and shows its progress |
| `member.py` | Parts, as tasks that name their run and place, so that failures are blamed as for any gate |
| `bundles.py` | What the node holds: serving, counting and freeing. Its bytes count in `held_bytes` |
| `gathering.py` | Gathers and moves |

`packets.py` refuses all the new payloads from a guest. `link.py` and `sites.py` must weigh a header by its own bytes, and `share.py` must report a spread site's fill.
This track can begin on today's `Held` and `OwnGate`, with untouched pages as the entries of a header.

### C. The leader, the model, and the tests' eyes

- `Layout` checks that no node is named twice. `by_node` stays the owners, and all who list participants need the members too. The store gets a new version, and an old layout has no members.
- `placement/groups.py` replaces `placement/lenders.py` and `run/lending.py`. It cuts ranges and gives out members together, at 2 to 6 nodes for each large gate. A group's range needs at least two bonds, or it idles in every second layer.
  `Assignment.lenders`, `Orders.lendings`, `Partner` and `failed_lenders` go. `shares.py` still grants members last, and `--no-lend` means no members.
- `mps/lent_cost.py` becomes the cost of a spread gate, for the balancer, `plan` and `benchmarks/target_model.py`. It loses `OWN_SHARE`, and each node's link carries only its own parts.
  Spreading must also pay for the restart that each further machine's loss now costs.
- P119 to P121 go, and P123 is worded for members.

The simulator's census (`tests/simulation/promises/census.py`) must look into bundles:

| It requires | At |
|---|---|
| Every bundle that a live header or a gather names is held by the node that it names | Every step |
| A header's bundles, put together, have the reference's bits at that clock | Each new header |
| No two tries of a gate both give headers, and no part reads a bundle of a try that was dropped | Each `Fetch` |
| No node holds more than its memory, and none holds a bundle that no header or gather names for long | Every step; the end |
| A member that is drained, given notice or taken by another job leaves with no restart | The end |

`harness/loans.py` already spreads tiny gates at random, and `harm/lenders.py` picks its moment by the kind of message. They carry over, with the moments: fetching, between slices' rows, weighed, written before the
last replay, gathering and moving. Each meets a kill, a pause, a cut and a drain. The planted bugs should be a `Release` that ignores gathers, a name without its try, and a member that leaves with an idle site's bundle.

## The order of landing

A can land at once beneath lending, but for the deletion of `checks.py` and `parcels.py`. B and C land together with those deletions. The vectors' exchange, streaming and one reducer follow, and each is timed by itself.

## What is not known

- **Series.** A local reading at every layer would gather every site at every layer, which is lending's traffic again. Such a reading is a sum over blocks, so holders could report their shares, as they do for the reweighting. Until then the model must count the gathers.
- **Images** take 64 bytes for each state of the bond, from each part: 2 MB at 32,768. Most are zeros, and a part could send only its sectors.
- **Components took 15 to 40% more CPU time apart than together** in the prototype, at small bonds. No model has that.
