# A file is served only to whoever the leader has sent for it

## The problem
A file server answered anybody with a certificate. A name has a digest of 256 bits, which was taken for protection enough. But names are in histories, in logs and in the orders of earlier runs,
and whoever can guess a circuit can compute its name. Guests run on hosts that other people use.

## Options
| Option | Verdict |
|---|---|
| Serve a guest the files of the runs that it shares with this node | A file keeper holds copies of runs that it takes no part in, so it cannot tell |
| Orders tell each file keeper which guests have which runs | Guests × runs in every order. The guest may ask before the keeper has heard. A program's source may have another run's name. And a certificate that 32 guests share would open the runs of all |
| The leader signs each transfer with a private key | It works, but needs a key pair, and costs a signature for each transfer |
| The leader makes a permit from a key that the source drew | Chosen. It is one keyed hash at each end, and 32 characters in a transfer |

The permit is asked of all machines but coordinators, not only of guests, because that is one rule less. It also made a patch needless:
a node that had just started served nobody until its first orders had told it who is revoked. Now its key is new, and the leader gives a revoked machine no permit.

## Permits alone were not enough
Any file could stand in for one with the same content, in whatever run. So a guest could report that it had written a shard with the digest of somebody else's.
The leader found those bytes on two machines and ordered them copied to the guest's run, with a valid permit. `tests/simulation/files/test_guests_files.py` shows it.

Now jobs share only programs and requests, whose names a coordinator has computed from the bytes. All else is shared within a job alone (`sharing_key`).
That loses two accidents: a start state that is uploaded twice is copied twice, and a lost checkpoint is not mended from an equal one of another job.

## What is left
The leader places any run on any guest, so a guest that waits will see many. Guests that share a certificate can take each other's names, and with them each other's work.
The simulator checks the permit of every transfer, so one that the leader forgot would stall its seeds.
