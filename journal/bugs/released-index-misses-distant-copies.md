# A respelled copy of a distant night of 0.6.0 is paid again (open in part)

- **Found by:** The model that bounded [the comparison with old nights](released-index-misses-copies.md).
- **Symptom:** Beyond 400,000 jobs, a night with `A/007` was paid again under another event with `A/7`.
- **Cause:** Release 0.6.0 indexed a hash of the beneficiary as it was spelled. The lookup guessed the padding of a number only if that was the whole id.
- **Fix, in part:** It combines the spellings of all numbers between slashes: up to 6 zeros each for two numbers, and 2 for three.
- **Cost:** No read. Up to 64 hashes for each such job whose id an earlier release has paid.
- **Still open:** Other spaces or Unicode forms, more zeros, and distant corrections without a payment. [No exact fix reads as little](../duplicate-checks.md#why-a-bound-remains).
- **Tests:** `a_respelled_copy_of_a_run_of_release_0_6_0_stops`, and the expected failure `a_respelled_copy_of_a_distant_run_of_release_0_6_0_stops`.
