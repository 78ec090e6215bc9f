# Unchecked results made every dataset upload fail

**Found by** a model that tested the system's limits.

**How it showed.** Beside another owner's backlog of results, the upload of 1 KB failed after 82 s with `the validators have stopped storing the data`.

**Cause.** A validator checked the 256 lowest numbers in each pass, and data are numbered after every result. It sends verdicts only after a pass, however long that takes.

**Fix.** Results and data each have a share of every pass: 256 encodings, or 4 s at `repair_mib_per_s`. Another owner's earlier data still go first.

**Cost.** More passes, and so more attestations, for large encodings.

**Test.** `a_backlog_of_results_neither_excludes_data_from_a_pass_nor_lengthens_it`.
