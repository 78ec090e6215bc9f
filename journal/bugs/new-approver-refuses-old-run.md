# The upgrade guide's order of clients made nights unapprovable

- **Found by:** A model that tested the new payment code.
- **Symptom:** An approver of 0.7.0 refused each run of an exporter of 0.6.0 that paid a beneficiary such as `0012345`.
- **Cause:** It demands the index key of the normalized beneficiary, which 0.6.0 does not write. The guide said to upgrade approvers first.
- **Fix:** The guide upgrades both together, and the error advises an export with the approver's release. The refusal stays: without the key, a respelled copy would be paid.
- **Test:** None, because only texts changed.
