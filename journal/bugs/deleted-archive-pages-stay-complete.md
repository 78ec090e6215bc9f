# A validator without any archive page reported `complete`

**Found by** a model that followed other testers' leads.

**Symptom.** The pages were deleted under one running validator after another. All reported `complete` throughout, and a paid batch was lost.

**Cause.** The repair published each new height from its index in memory. Only a read, a restart or the daily scrub opened a page.
The chunks of data files had the same fault, and reading a deleted one created an empty file that counted after a restart.

**Fix.** The index has the length and modification time of each verified file. `mark_complete`, `is_complete` and `list_missing_chunks` compare them
themselves, so neither a status nor a handover can skip that. A changed file is verified again.

**Cost.** One `stat` per file and pass. A pass then waits 20 times as long as those took, for the archive at most 5 s.
Notifications of the file system were not used: they miss a replaced mount, and their queue can overflow.

**Tests.** `pages_that_are_damaged_under_running_validators_are_repaired_without_a_read`, `an_unusable_page_voids_completeness_and_keeps_its_file`,
and for chunks `a_chain_of_release_0_5_0_continues_and_finishes_its_payment_run`.
