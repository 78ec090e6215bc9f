# A job that inherited its policy hid a raised limit

- **Found by:** The payment model, at seed 3171.
- **Symptom:** An older job was cut to its old aggregate limit with status 0, although a newer batch had raised it.
- **Cause:** The export missed the raised limit if another job of the newer batch had no policy columns.
- **Fix:** The export finds that limit, and reports itself as incomplete.
- **Test:** `a_raised_limit_is_found_beside_a_job_that_inherits_its_limit`.
