# A column that pandas had made an index of consecutive numbers was lost

**Found by** a model that tested payments and clients.

**Symptom.** `job_id` was missing, and `payer` was dropped without a message.

**Cause.** pandas stores such an index only as a range in the file's metadata.

**Fix.** A range with the name of a column that is read is refused, with the advice `index=True`. Any other is ignored.

**Failed attempt.** The first fix computed the values from the range. A model that tested it sorted such a file with pyarrow, which keeps the metadata, and each payout went to another beneficiary. An index called `row` was refused too.

**Test.** `test_a_range_index_is_refused_only_as_a_column_that_is_read`.
