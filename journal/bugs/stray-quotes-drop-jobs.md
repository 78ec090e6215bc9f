# Two stray quotes dropped the jobs between them

- **Found by:** The clients tester, a model.
- **Symptom:** Two quotes in an ignored column turned 100 rows into 20 jobs.
- **Cause:** Only a quote that was open at the end of the file was detected.
- **Fix:** A record is refused if more than one of its lines has all columns and looks like a row. In the header or a
  title, one such line suffices.
- **Rejected:** Refusing every line break would refuse the remarks that spreadsheets save.
- **Cost:** A remark with a line that looks like a row is refused. The CSV library still reads `"a"b` as `ab`, as spreadsheets do.
- **Test:** `a_job_inside_a_stray_quote_is_refused_and_a_remark_may_span_lines`.
