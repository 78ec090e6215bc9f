# A table of replies refused the amounts of Gerdt's own payment file

**Found by** a model that tested payments and clients.

**Symptom.** `amount` beside `payout` occurred twice. In KWD, `250.000` was ambiguous, even as a typed number. A Parquet file of pandas was refused for its index, and for a timestamp in `booking_date`.

**Cause.** `payout` was an alias, and the table had its own call of the number parser, which knew neither the cell's type nor the file's separator.

**Fix.** `amount` precedes `payout`, and both use the jobs file's reader. pandas' index is ignored, and a timestamp without a zone is a date, as in a workbook.

**Test.** `a_table_has_no_unread_column_that_could_change_its_answer`, `a_table_has_the_amounts_of_a_payment_file_in_a_currency_with_three_decimals` and `test_a_filtered_frame_with_timestamps_is_a_table_of_replies`.
