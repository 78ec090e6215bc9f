# A copy paid again after its beneficiaries had lost leading zeros

- **Found by:** A model that tested payments.
- **Symptom:** Under a new event, every account was paid twice.
- **Cause:** The content key hashed the beneficiary as it was spelled, while the bank details normalize it.
- **Fix:** Runs write and look up a second key with the normalized beneficiary. Chunks are counted by keys too: the surplus was dropped.
- **Cost:** 8 bytes for each job with such a beneficiary. Runs of 0.6.0 lack the second key.
- **Test:** `every_job_of_a_run_with_more_keys_than_its_payments_chunks_hold_is_indexed`.
