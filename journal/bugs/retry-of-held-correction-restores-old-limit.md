# The retry of a held correction had the limit from before it

- **Found by:** A model that tested the clients.
- **Symptom:** It paid 900.00 under a corrected limit of 300.00.
- **Cause:** No job inherited from a held row.
- **Fix:** A batch inherits from the corrections among its originals, held or not.
- **Test:** `the_retry_of_a_held_correction_inherits_its_limit`, and the payment model.
