# `settle` paid an account that was replaced during the night

- **Found by:** A model that followed up leads.
- **Symptom:** The file had the old IBAN, and a repeat was refused.
- **Cause:** The bank details were read before the submission only.
- **Fix:** A regular file is read again at the export, and after a second opinion. It is parsed again only if it has changed.
- **Cost:** The file's bytes stay in memory.
- **Test:** `settle_pays_the_accounts_that_the_bank_details_have_at_its_export`.
