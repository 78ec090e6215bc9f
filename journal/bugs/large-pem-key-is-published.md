# A key in a large file was published

**Found by** a model that tested the machine. `dataset upload` stored a PEM file of 24 KB that started with a key.

**Cause.** Only the files of a directory with at most 16 KiB were searched.

**Fix.** Every byte of a directory or a single data file is searched, across the boundaries of chunks. A compressed file is not unpacked.

**Cost.** One more pass over each byte, also in a local scan. A file that only quotes a key's header is refused too.

**Test.** `a_marker_is_found_across_any_boundary_and_in_utf_16`, `validators_replay_a_job_whose_dataset_was_unavailable_at_first`.
