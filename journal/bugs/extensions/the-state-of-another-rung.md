# A result could come with the state of another rung

**How it showed.** `result --out F --save-state S` waited at a pipe while the ladder was extended. It then gave the result at cap 4 and the state at cap 32.

**Found by.** The outside review of b0c0a14.

**Cause.** The two were fetched apart, and never compared.

**Fix.** `Client.state` takes the result that the state must be of. It fetches the list of shards, and then the result again, and refuses if the state's digest has changed.
A job never returns to a form after a later one was done, so the list belongs to that result. Each shard is checked against its name in the list.

**Test.** `test_a_result_is_not_paired_with_the_state_of_a_later_rung`.

**Cost.** None: the result was fetched twice before, too.
