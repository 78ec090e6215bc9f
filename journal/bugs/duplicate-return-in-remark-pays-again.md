# The return of a duplicate was paid again if its reason was in the remark

**Found by** a model that tested public sample files.

**Symptom.** A credit with `RRTN` and the remark "AM05 duplicate payment" released its payment.

**Cause.** The search ran only with `RtrInf`, whose text also replaced the remarks.

**Fix.** Every entry's remarks of both levels are searched.

**Test.** `a_duplicate_releases_nothing_in_any_field_of_any_format`.
