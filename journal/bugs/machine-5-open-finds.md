# Open finds in machine version 5 and its SDK

**Found by** a model that tested that version against qemu-user. Release 0.6.0 has none of them. Each has an expected failure of its name.

| Name | Cause | Idea |
|---|---|---|
| created-tmp-directory-vanishes | The working directory is `/`, so its `tmp` is `/tmp`. That exists implicitly, so nothing is created, and it is removed at the next relative path | Keeping it after `getcwd` would show it to every model that also calls `tmpfile`, whose `stat` of `/tmp` is the same call. A working directory below the root would end the ambiguity |
| short-last-direct-record-fails-job | The SDK compares the record's end with the file's size, not the bytes that the statement reads | Check the transferred bytes |
| restored-invalid-flag-fails-fortran-job | libgfortran raises saved flags again with the instruction that marks a 128-bit NaN | Wrap `_gfortran_ieee_procedure_exit` |
| isinf-is-no-constant-in-c | The SDK's macro is a statement expression | Use an expression |
| listing-is-taken-for-data-file-use | A listing loads the data file's length, which the sample takes for its use | Give the listing a flag of its own |

The fixes that caused them stay, because each ended a wrong payout or a failure in more ordinary models.
