# The period `2,027` had its own aggregate limit

- **Found by:** A model that tested the clients and connectors.
- **Symptom:** 809.00 was paid under a limit of 600.00.
- **Cause:** The key of an id keeps digit groups.
- **Fix:** An id that is a number with digit groups is refused.
- **Cost:** Real policy numbers such as `123.456.789` need `--allow-unusual-ids`.
- **Tests:** `a_limit_that_is_incomplete_or_contradicted_is_refused`.
