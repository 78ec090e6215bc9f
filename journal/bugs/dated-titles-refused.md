# A title was refused because of its date format

- **Found by:** A review of the clients, by a model.
- **Symptom:** `Report date:,8 Jan 2027,,Version,3` and `Flood,Rhine,Q1` were refused as jobs above the header. Release 0.4.0 had read the files.
- **Cause:** The check for titles knew three date formats, none with a time, a month's name or a short year.
- **Fix:** It knows these too, and quarters, financial years and dotted versions.
- **Still refused:** `Batch,night-1,Jobs,2` and `Total,2,2000.00`, which may be damaged jobs, and an `input` like `14.07.2021` in a file with semicolons,
  which [may be a number](dates-in-input-pass.md). The changelog has the upgrade steps.
- **Cost:** More [incomplete jobs](incomplete-job-passes-as-title.md) can read like a title.
- **Test:** `a_title_is_accepted_with_any_common_date_format`.
