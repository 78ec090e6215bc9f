# The exporter's clock set the execution date

- **Found by:** The payments tester, a model.
- **Symptom:** A clock 30 days ahead made the bank pay 30 days late, and a date in 2020 was accepted.
- **Cause:** The run's time was the local one.
- **Fix:** It is that of the latest certified header, and a new run refuses an earlier execution date.
- **Cost:** One read.
- **Test:** `dates_follow_the_ledger_and_a_new_run_has_no_past_date`.
