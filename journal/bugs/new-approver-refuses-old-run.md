# The upgrade guide's order of clients made nights unapprovable

- **Found by:** A model that tested the new payment code.
- **Symptom:** An approver of 0.7.0 refused each run of an exporter of 0.6.0 that paid a beneficiary such as `0012345`.
- **Cause:** It demands the index key of the normalized beneficiary, which 0.6.0 does not write. The guide said to upgrade approvers first.
- **Fix:** A run now says whether it has today's keys, and [exports compare the jobs of the others](../duplicate-checks.md#runs-of-earlier-releases). So the approver demands of those only the keys of 0.6.0, and accepts that release's reading of the bank details. It still refuses payments that today's rules do not give.
- **Test:** `a_run_with_the_index_keys_of_release_0_6_0_is_approved_and_none_with_fewer`.
