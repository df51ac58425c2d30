# A dashboard that polls the ordinary API

The API shares a process, and so the interpreter's lock, with the coordinator's decisions. Forty open tabs
must not slow a run.

## What is too large to ask for twice
`benchmarks/viewers.py` builds a cluster of 96 idle machines with 5,000 ended runs, one of which has 2,000
checkpoints of 96 shards. Asked for whole, the list of runs is 233 kB, that run's timeline 223 kB, and its
history **60 MB**, because each checkpoint names every copy of every shard. So:

- `/timeline?after=TIME` gives only new frames. The browser keeps the rest. Frames come ever more rarely as a
  run ages, so what it keeps grows with the logarithm of the run's length.
- `/events?after=SERIAL` gives the history without shards and ranges, 100 events at most. The run's record
  holds its last serial, so "nothing new" needs no read of the store. The store reads only by prefix, but
  serials are decimal and of fixed width, so a prefix is a page of 10 or 100.
- A page asks only for what it shows, 2 s after its last answer. A hidden tab asks nothing, and an ended run
  is looked at every 15 s. After a slow answer a tab rests four times as long as it waited, up to 30 s.

| 40 operators, all on one page, every 2 s | Coordinator's CPU, of one core | Bytes a refresh |
|---|---|---|
| Nobody | 12.5% | |
| Queue | 29.3% | 7.6 kB |
| Machines | 18.7% | 19.6 kB |
| A run that no node holds | 25.1% | 11.2 kB |

One pass of 20 s each, with everything on three cores of a busy host. The last row reads the timeline from
the store twice a refresh, as a suspended run does; a running one answers from memory, and was not measured.
The queue is dearest: each request sorts all ended runs. That is the first thing to change if they reach
tens of thousands.

Pushing events to the browser was not built. `EventSource` cannot send a header, which would put the token in
a URL, and a stream would need its own rules for revoked tokens and for failover. Each poll gets both for free.

## No way from a name to markup
Run names and reasons are written by others. Elements are made by one small function that turns strings only
into text, and the content policy allows no trusted type, so the browser itself throws if any code assigns
markup. A test tries both. The token is in `sessionStorage` and goes out as a header: with no cookie, no other
site can make a request in the viewer's name.

## What looking at it changed
- One row for each bond made stripes that hid everything else, because even and odd bonds often differ twofold.
  The map now has at most 150 rows, each the largest of its bonds.
- Cuts that jump across the chain drew a thicket of vertical lines. Moves are now faint, and stays are bold.
- The browser test could not find a restart in the history: layouts and checkpoints
  had pushed it out of the newest eight rows within 1.5 s. Routine events in a row now fold into one line.

axe-core found no violation on the three pages, in a mix of light and dark, wide and narrow. It is not part of the tests.
