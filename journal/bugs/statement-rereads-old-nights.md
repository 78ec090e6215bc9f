# A statement read the nights of 0.6.0 once for each batch

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** It took 7.4 s instead of 0.4 s at 60 nights.
- **Cause:** Each history with an unpaid job compared it with the old batches.
- **Fix:** A statement reads each of those once. The bundle of an unpaid night still holds them, within [the bound](../duplicate-checks.md#runs-of-earlier-releases).
- **Test:** `a_statement_reads_each_night_of_release_0_6_0_a_bounded_number_of_times`.
