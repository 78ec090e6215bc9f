# After a raised aggregate limit, a returned payment was never repaid

**Found by** a model that worked a week as a user.

**Symptom.** The export paid 0.00 of 400.00 with status 0, although the raised limit had room.

**Cause.** The job's own limit was compared with a total that includes payments under the raised one.

**Fix.** For an exhausted policy the reader looks up the limits under which newer batches have paid. If one has room, the export exits with 3 and advises a correction with that limit.

**Test.** `a_repayment_that_only_a_raised_limit_admits_keeps_the_export_partial`.
