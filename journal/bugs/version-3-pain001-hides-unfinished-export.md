# A pain.001 export held every job without a reason

**Found by** the tester of histories, a model.

**Symptom.** After an interrupted export, that of the retry said "there is nothing to send", though neither batch had paid.

**Cause.** Only the summary named the unfinished export, and an empty run has none.

**Fix.** The errors for an empty run and an empty preview have the summary's reason.

**Cost.** A few reads before those errors, under protocol version 3.

**Test.** `pain001_of_version_3_names_the_interrupted_export_for_which_it_holds_all_jobs`.
