# A link that had been mended cost a rollback

**How it showed.** When the work clock came to be committed more often, the timing of `test_a_hand_over_costs_no_rollback_just_after_a_short_split[one machine-2.6]` shifted, and it failed.

**Found by.** An existing test, when another fix shifted its timing.

**Cause.** A split ended within the grace period, just as the leader was cut off. The last report that it had told of an unanswered link, and it went on timing that link with no news of it.

**Fix.** A link counts as broken only up to its sender's last answer. The test is unchanged.

**Cost.** An attempt with a link that is really broken is given up about half a second later.
