# An incomplete job above the header passed as a title

- **Found by:** A review of the clients, by a model.
- **Symptom:** `Cologne,policy-5,2027` and `j-0,policy-5,,,` were skipped with exit status 0.
- **Cause:** Only a title's first cell was compared with the rows, and only if it had three values with a number.
- **Fix:** Such a title is also refused if its beneficiary equals a row's apart from digits. Any other title is refused if both cells resemble one row's.
- **Rejected:** Comparing beneficiaries by character classes, like ids, would refuse `Flood,Rhine,2027` beside a beneficiary `Acme`.
- **Cost:** A title such as `Portfolio,policy-5,2027` must be deleted.
- **Still open:** `Cologne,Meier,2027` among rows that resemble neither cell has the form of the title `Flood,Rhine,2027`. A rule must accept or refuse both.
- **Rejected:** Accepting the title `Batch,night-1,Jobs,2`. It has the form of `Cologne,policy-5,open,2`, a job with all required cells and one
  wrong value, which would be lost silently.
- **Rejected:** Refusing each line with as many values as a job needs. `Cologne,Meier,2027` has three of four, and as a title has the same bytes.
  Listing the skipped lines in the submission's output would show the loss, but not prevent it.
- **Tests:** `an_incomplete_job_that_resembles_a_title_is_refused`, `a_title_of_two_words_and_a_year_is_refused_only_if_it_is_a_whole_job`.
  `an_incomplete_job_that_resembles_no_other_row_is_refused` is expected to fail.
