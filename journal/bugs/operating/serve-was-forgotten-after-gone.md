# `machine serve` did not end the drain of a machine that had been called gone

**How it showed.** In seed 1000000000000850497, three submissions stayed `staging` for ever. One of its two machines was drained, called gone while a new leader had not heard from it, and then told to serve.
When it listed its disk, the leader declared it `draining` again, so there was no second machine for a copy. Nothing was lost.

**Wrong guess.** The seed has small limits and came up just after the leader got its indexes of files, so those were suspected. They played no part.

**Cause.** A disk's file `DRAINED` is removed only if the ledger knows its id. `gone` dropped that id, so that a machine which came back by itself would not pass for one that was told to serve. A later `serve` then had no id to act on.

**Fix.** The id is dropped where the machine comes back by itself, in `protocol/leader/disk_watch.py`, and no longer at `gone`.

**Test.** `test_serve_ends_the_drain_of_a_machine_that_was_said_to_be_gone_since`, and the seed.

**The other order.** That fix was too narrow. In seeds 11000000000000870052 and 100000000000870330, `serve` came before `gone`, while the machine was away. `gone` hid whether the drain had been ended, so it came back as `draining`.
One run stayed `staging`, and another kept both copies in one rack. The ledger now notes which drains `serve` has ended. The test is `test_a_machine_that_was_called_gone_comes_back_as_it_was_last_told_to_be`.
