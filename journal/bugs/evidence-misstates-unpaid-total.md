# Evidence showed 0.00 in no run although 800.00 was unpaid

**Found by** a model that tested payments, and a model that checked recorded histories.

**Symptom.** `evidence verify` counted a job that its limit had cut as paid in full.

**Cause.** It summed whole payouts by display state.

**Fix.** It sums each payout less what the batch's runs have instructed.

**Test.** `evidence_counts_the_unpaid_part_of_a_payout_as_in_no_run`.
