# Jobs above the header were dropped

- **Found by:** The payments tester, a model.
- **Symptom:** A file that was sorted with its header lost 30 of 60 jobs, and every command exited with 0. Python
  dropped a job whose fields were all empty.
- **Cause:** The reader skipped every record before the header as a title, and every empty row.
- **Fix:** A record above the header is refused if it has three values, one of them a number or an IBAN. A sentence such
  as `Flood jobs, January 8, 2027` with fewer cells than the header stays a title. Python refuses the empty job itself.
- **Rejected:** Refusing only rows with every required value misses a damaged job, and refuses a second row of headings.
- **Cost:** A title with three cells and a number must be deleted. A job with only two values above the header is still
  taken for a title.
- **Test:** `a_job_above_the_header_is_refused_and_a_title_is_not`; `test_job_with_only_empty_fields_is_refused`.
