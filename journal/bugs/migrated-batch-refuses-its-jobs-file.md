# A partial batch of 0.5.0 refused its own file

- **Found by:** A model that tested the operator's tools.
- **Symptom:** With the ids `007` and `7`, the batch could be neither completed nor changed.
- **Cause:** Rules for new input also ran on a file whose jobs the ledger had fixed.
- **Fix:** A file is read again without the rules, and accepted if that [reproduces the batch's digest](../exact-tables.md).
- **Cost:** A submission reads one more row of the ledger.
- **Tests:** `a_batch_of_release_0_5_0_accepts_its_file`, `a_batch_of_release_0_6_0_accepts_its_file`.
