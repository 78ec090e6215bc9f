# A Swiss paying account without a BIC gave an invalid file

- **Found by:** A model that tested reports.
- **Symptom:** The Swiss schema refuses `DbtrAgt/FinInstnId/Othr`.
- **Cause:** Every debtor got SEPA's placeholder.
- **Fix:** A debtor in CH or LI needs a BIC before the run is bound to it. Writing the bank's number instead would change the bytes of recorded runs.
- **Test:** `settle_refuses_a_night_that_could_get_no_file_before_it_spends_anything`.
