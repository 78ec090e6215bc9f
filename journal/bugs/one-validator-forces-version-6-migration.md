# One validator of release 0.6.0 won the upgraded validators' votes for its migration

**Found by** a model that tested the upgrade.

**Symptom.** On a chain of version 5 with one validator on 0.6.0 and two on 0.7.0, the migration of version 6 ran. It [forgot an event name](migration-forgets-former-event-name.md), and five jobs were paid again.

**Cause.** A validator voted for every activation that it could execute.

**Fix.** It refuses to vote for version 6. It still executes such a block if 2f+1 others finalize it.

**Cost.** A set that is split between 0.6.0 and 0.7.0 stays at its old version until a quorum runs one of them.

**Test.** `an_old_block_gets_a_vote_only_if_its_release_would_vote_and_only_before_the_activation`, whose case for version 6 had expected the vote.
