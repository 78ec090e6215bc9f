# Aborting the rest of an exported correction erased its overpayments

**Found by** a model that followed earlier testers' leads.

**Symptom.** 500.00 disappeared from `payment recoverable`, while the correction's increases stood.

**Cause.** A reduction has no instruction, so the abort withdrew it.

**Fix.** A result that a run of its batch has observed is applied, and no abort withdraws it.

**Test.** `an_abort_erases_no_overpayment_of_an_exported_correction`.
