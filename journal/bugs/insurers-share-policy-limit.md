# Two insurers' policies with one number shared a limit

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** The second insurer's payout of 500.00 was cut to 0.00, with status 0.
- **Cause:** A policy's key has only its id and period, and stored keys cannot change.
- **Fix:** A file in which one policy and period has several payers and several beneficiaries needs `--allow-shared-policies`. If the insurers' rows are in different batches the bug stays open: the reader sees one file, and the policy's stored total names no payer.
- **Tests:** `two_payers_share_a_policy_id_only_for_one_beneficiary_or_if_declared` and, expected to fail, `the_policies_of_two_payers_share_no_limit_without_a_question`.
