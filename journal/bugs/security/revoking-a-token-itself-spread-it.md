# Revoking a token by itself spread it

**Found** by a model, in an independent test of [an earlier fix](a-removed-user-came-back.md). `token revoke` was given the token in place of its id. That was refused, but the working token then lay in the store, and in each machine's `revocations`.

**Cause.** A revocation kept the name that it was given, since a newer store may have tokens under it.

**Fix.** It keeps the name's digest, which is as good for comparing.

**Test.** `test_a_token_that_is_given_in_place_of_its_id_is_written_nowhere` in `tests/service/test_old_store_and_revocations.py`.

**Cost.** None. No release wrote the earlier form.
