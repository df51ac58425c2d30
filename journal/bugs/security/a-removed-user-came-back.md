# A removed user came back when a restore was undone

**Found** by an independent test of the operator's tools, by a model. A user was revoked under a backup, and then submitted with a token that only the newer store knew.

**Cause.** The disks remembered the digests of the revoked tokens, and not the user.

**Fix.** A revocation also leaves the user or id, with the time. Any token of theirs from before then is refused and deleted. A new token is dated after that time, whatever the clock says.

**Test.** `test_a_user_who_is_revoked_under_a_backup_stays_so_once_the_restore_is_undone` in `tests/cli/test_store.py`.

**Cost.** One more line for each revocation. It goes by the coordinators' clocks, so a token from a clock that was ahead by more than a restore takes can escape.
