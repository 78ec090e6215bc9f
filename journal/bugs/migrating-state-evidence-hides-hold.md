# A bundle from a migrating state proved a held payment payable

**Found by** a model that tested the core.

**Symptom.** Certified replies from the migration replaced the first ones of an honest bundle, which still verified.

**Cause.** No reply proved that the migration had ended, and holds enter the log in a late step.

**Fix.** Formats 5 and 1002 start with the protocol version and the absence of `Migrations`.

**Limit.** Formats 4 and 1001 must keep verifying, so a forger can choose them. For a migrated batch they set `has_unproven_holds`, and the commands warn.

**Test.** `no_bundle_starts_in_a_state_that_is_still_migrating`.
