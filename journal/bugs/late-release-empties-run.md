# A late copy of a release removed payable jobs from a run

**Found by** the tester of clients' requests, a model.

**Symptom.** The transaction of a killed `payment release` arrived during an export, whose run then had no payment.

**Cause.** Every release moved the job's payable height, here above the height that the export had checked.

**Fix.** Since protocol version 5, a job that stays payable keeps its height. For `--duplicate`, see [duplicate-release-empties-run](duplicate-release-empties-run.md).
`RedundantReleaseHeights` holds the height of such a release, so that it still invalidates older ones.

**Cost.** One read per job of a decision, and one row per job that is released while payable.

**Test.** `a_repeated_release_during_an_export_keeps_its_jobs_in_the_run`.
