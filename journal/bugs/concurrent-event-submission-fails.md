# One of two concurrent submissions with `--event` failed

**Found by** the tester of clients' requests, a model.

**Symptom.** Of two equal submissions about a second apart, the later one failed with "the event of batch 8 was declared after the height that this transaction has observed".

**Cause.** Mempools refuse the second `DeclareEvent` once they have executed the first. The client then looked for the first in a certified state, which is older.

**Fix.** After that refusal of a `DeclareEvent`, the client waits for the certification, as it does for a duplicate.

**Cost.** The later submission waits eight blocks.

**Test.** `a_submission_waits_for_the_uncertified_declaration_of_a_concurrent_one`.
