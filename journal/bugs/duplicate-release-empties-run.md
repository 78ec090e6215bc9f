# `release --duplicate` during an export removed payable jobs from its run

**Found by** the tester of clients' requests, a model.

**Symptom.** Two payable jobs, neither a duplicate, were released during an export, whose run then had no payment.

**Cause.** A release that added `--duplicate` always moved the job's payable height.

**Fix.** Since protocol version 5, it keeps the height and records its own in `DuplicateReleaseHeights`. The check of a run that has not observed the release moves only a job that it would otherwise withhold.

**Rejected.** A lookup in the release itself would hash every job's input before the transaction pays a fee.

**Cost.** One row for each such job, and one read in the check.

**Test.** `a_duplicate_release_during_an_export_defers_only_duplicates`, `under_version_4_every_release_moves_the_payable_height`.
