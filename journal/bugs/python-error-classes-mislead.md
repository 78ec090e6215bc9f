# Two Python errors had a class with the wrong advice

- **Found by:** A model that tested the clients.
- **Symptom:** An absent dataset raised `UnavailableError`, and a mistyped payment path `VerificationError`.
- **Cause:** Both fell into the default class of their call.
- **Fix:** They raise `NotFoundError` and `InvalidInputError`.
- **Tests:** `test_an_absent_dataset_is_no_reason_to_retry`, `test_a_night_gives_each_payer_its_files_and_a_proven_statement`.
