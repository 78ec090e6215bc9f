# A zeroed first sector of `state/log` was reported as another format version

**Found by** a model that tested upgrades and recovery. Release 0.4.0 has it.

**Symptom.** `state store has format version 0`, for which the remedy is a binary that does not exist.

**Cause.** The first four bytes have no checksum, and any value counted as a version.

**Fix.** Only 1 to 255 are versions. Any other value is corruption at offset 0. A change of only the first byte gives the header of a later format, so the two cannot be distinguished.
Errors of the consensus storage now name `consensus/`, and the archive that failed to open. The library does not report the file.

**Cost.** None.

**Test.** `an_overwritten_first_sector_of_the_log_is_corruption`, and `a_backup_with_files_of_different_times_ends_with_an_error_line_and_the_remedy`.
