# Right payments of 0.5.0 were listed as debts after the upgrade

**Found by** a model that tested payments, and a model that tested the operator's tools.

**Symptom.** Two portfolios of one event numbered their jobs from 1. After the migration the older one's beneficiaries owed everything back.

**Cause.** Release 0.5.0 paid each pair of id and beneficiary. Today's key has no beneficiary, so the newer result replaced the older.

**Fix.** The reader treats each pair that a migrated run has paid as owed. That also repairs chains which have migrated.

**Cost.** One more query for an event with a run that looks migrated.

**Test.** `each_pair_of_id_and_beneficiary_that_a_release_has_paid_stays_owed`.
