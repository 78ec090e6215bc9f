# A beneficiary that 0.6.0 had replaced was paid again

- **Found by:** A model that tested the fixes of aggregate limits.
- **Symptom:** After the upgrade, its recovered 100.00 were payable.
- **Cause:** The new rule for added beneficiaries also read the corrections that 0.6.0 had paid.
- **Fix:** The first payment of a correction decides, and that of 0.6.0 is not an additional one. A correction without any payment is still read by today's rule.
- **Test:** `a_beneficiary_that_a_run_of_release_0_6_0_has_replaced_stays_replaced`.
