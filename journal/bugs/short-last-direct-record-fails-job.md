# Reading the existing bytes of a short last record failed the job

**Found by** a model that tested the fix of `truncated-direct-access-record-pays`.

**Cause.** The SDK compared the record's end with the file's size, whatever the statement read.

**Fix.** It wraps libgfortran's own reads, and repeats one that is short. That also saves an `inquire` and an `fstat` for each statement.
Our first version missed a record that starts at the end, which libgfortran refuses without a read; the idiom `direct_partial` showed that.

**Cost.** The wrappers know the starts of three internal types of libgfortran, and one message.

**Test.** `every_idiom_reads_a_whole_file_and_fails_on_a_truncated_one`.
