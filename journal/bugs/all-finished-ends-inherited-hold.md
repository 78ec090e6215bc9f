# `release --all-finished` ended another batch's hold

**Found by** a model that tested payments.

**Symptom.** A job that its correction held was paid after two aborts.

**Cause.** The selection skipped an inherited hold only in the state `held`, and the job was `superseded`.

**Fix.** It asks the key for its hold.

**Test.** `a_release_of_all_finished_jobs_leaves_the_hold_of_a_correction`.
