# A run of release 0.3.0 on a yen chain repeated with either unit

**Found by** a model that tested the upgrade.

**Symptom.** One payment id got 3058 or 305810 JPY, and `evidence verify` refused both files.

**Cause.** That release recorded no unit, and a run without one accepted any.

**Fix.** Such a run counts hundredths, as the file that its release wrote does (3058.10). That binds its repetitions, its evidence and the batch's next run.

**Cost.** If the program counts the minor unit, the run cannot be repeated with it. Its payments must be declared unpaid, and exported with `--replace-payout-unit`.

**Test.** `a_run_without_a_recorded_unit_counts_hundredths`.
