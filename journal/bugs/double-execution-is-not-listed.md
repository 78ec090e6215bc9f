# A payment that the bank executed on two days was not listed

**Found by** a model that reviewed the documented limits.

**Symptom.** With one statement for each day, both imports exited with 0, and the payment was `paid`.

**Cause.** Debits were compared only within one file.

**Fix.** An import also compares the dates with those of the log and of its other files. The status stays `paid`, because one debit can have a value date in one file and a booking date in another.
The first fix skipped a batch booking of a file's total less its rejections, which a model that tested it found.

**Tests.** `a_debit_that_another_file_books_on_another_day_is_listed` and `a_batch_booking_that_another_file_repeats_on_another_day_is_listed`.
