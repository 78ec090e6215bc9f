# Two insurers' policies with one number shared a limit

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** The second insurer's payout of 500.00 was cut to 0.00, with status 0.
- **Cause:** A policy's key has only its id and period, and stored keys cannot change.
- **Fix:** A file in which one policy and period has several payers and several beneficiaries needs `--allow-shared-policies`. Across batches, the export reads the jobs that have used a limit that cuts one of its own, and asks if they have another payer and another beneficiary.
  Status 3 after the cut payment would be too late, because a payment cannot move to another policy. The answer is a release that permits nothing else: the log cannot take a new entry, and the flag of `--duplicate` would also silence questions about copies.
  In the first version that release withdrew an earlier `--all-ambiguous`, which the model's seed 785 found.
- **Cost:** One read of a job for each payment to an exhausted policy, also in bundles; not timed. A job that is already paid in part gets no question.
- **Tests:** `two_payers_share_a_policy_id_only_for_one_beneficiary_or_if_declared`, `the_policies_of_two_payers_share_no_limit_without_a_question`, `only_a_release_with_no_other_effect_confirms_a_shared_limit` and `co_insurers_and_one_payers_beneficiaries_share_a_limit_without_a_question`.
