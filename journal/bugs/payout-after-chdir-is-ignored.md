# A payout after `chdir` became the default

**Found by** a model that tested the machine. The job paid 0.00 for 75,000.00.

**Cause.** `west/payout_minor_units` is an ordinary file, so the default applied.

**Fix.** In [machine 5](../machine-5.md) the job fails if its last program has written such a file and not the real one. Paying from it would be a guess, because a model may write one for each site. A file can now also be renamed to the payout.

**Test.** `generated_system_calls_agree_with_qemu`.
