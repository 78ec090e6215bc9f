# The advice for a wrong declaration omits the event's other attempts (open)

**Found by** the tester of that advice, a model.

**Symptom.** After the steps that a refused `--retry-of` lists, 7,000.00 is paid again:

- advice-ignores-older-attempt: an older, undeclared attempt has paid.
- advice-pays-sibling-retry: a second retry has the same wrong original.
- advice-splits-retry-chain: the batch is a true retry of one that has the wrong original and has paid.

**Cause.** `format_correction` names only the batch and the two first originals. A batch with a named event ignores older unnamed payers, and
those of other names.

**Attempt.** The advice is itself the fix of [mistyped-retry-advice-pays-twice](mistyped-retry-advice-pays-twice.md), and covers only three batches.
Not tried: listing every batch of both events and every `paid_in_batch`, or confirming each declaration that makes a withheld job payable.

**Tests.** `the_advice_covers_an_older_attempt_that_has_paid` and the two after it, expected to fail.
