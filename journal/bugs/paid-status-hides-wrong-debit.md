# After a paid status, a debit of any other amount was not listed

**Found by** a model that tested public sample files.

**Symptom.** A debit of 5,010.00 for 501.00 was imported with status 0 after `ACSC`.

**Cause.** A total was listed only while one of its payments awaited an answer, and repeated debits were compared by whole targets.

**Fix.** A total is listed unless rejections explain it, and debits are compared by payment.

**Test.** `a_debit_of_another_total_is_listed_whatever_was_imported_before`.
