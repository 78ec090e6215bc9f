# A company or a street was taken for a currency

- **Found by:** A model that tested the new rules for jobs files.
- **Symptom:** The title `Krone Versicherung` and the remark `flood in Pound Lane` were refused. No release had this bug.
- **Cause:** Any currency's name counted in a title, and any after `in` in a remark.
- **Fix:** A currency's name in the singular is no unit if a word for a company or a street follows it. Exempting every capitalized pair would accept `Dollar Portfolio` and `Pound Sterling`, so those words are listed.
- **Limit:** A name with another word, such as `Hotel zur Krone`, is still refused as a title, with its cause.
- **Test:** `the_name_of_a_company_or_a_street_is_no_currency`.
