# A return undid the paid correction of an aborted batch

**Found by** a model that worked a week as a user.

**Symptom.** A returned 100.00 was repaid with the uncorrected 900.00.

**Cause.** Whether an abort had withdrawn a job depended on whether it is paid now.

**Fix.** An applied result stays in force. The abort holds its repayment until a release.

**Test.** `a_return_leaves_the_correction_of_an_aborted_batch_in_force`.
