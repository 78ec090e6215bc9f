# The sample did not see reads through stdio

**Found by** the tester of payments, a model. An empty input closed without a payout, and half of a data file paid 225,000.00 for 75,000.00.

**Cause.** The sample observed only loads, and `read` never loads past the end of a file.

**Fix.** For the input, see [empty-input-on-stdin](empty-input-on-stdin.md). A read of `data` that starts past the end by a page and by its own
length fails the job in machine version 3, and the sample refuses it.

**An ignored short read has no fix in the runtime.** These two programs make the same system calls on a file of 4,000 bytes:

```c
fread(elevations, 8, 1000, file);                  /* expects 1,000 elevations */
size_t count = fread(elevations, 8, 1000, file);   /* accepts up to 1,000 */
```

The second is right, and is how every loop until the end of a file reads. The sample cannot fill the unread tail of a buffered read, because it sees only stdio's buffer.
For a direct read it could fill the tail with a pattern and compare the outcomes. That detects the first program, but also refuses a valid one whose
zeroed tail terminates its table or text: in a trial, such a model counted 1,000 levels for 2. So it is not built. So the bug stays open for a binary that the SDK has not built, which pays what its native build pays.

**The compiler sees the difference.** The SDK's gcc plugin redirects a read whose result is unused to a function that fails the job if the data file ended first.
Two valid idioms are exempt: a source file that calls `feof` or `ftell`, and a text that is read into a larger buffer. `-Werror=unused-result` was rejected,
because it refuses every model that ignores a result, even with a complete file. clang and C++ streams, whose state is a field and no result, are not covered.
For streams, a rule like that for `feof` may work, and is untried.

**Cost.** These fail although they run on Linux: a probe far past the end of the file, and a rebuilt model that discards the count of a binary read into a larger buffer.

**Tests.** `absent_bytes_that_a_system_call_reads_are_refused`, `a_short_read_whose_result_the_model_discards_fails_the_job`,
`a_model_may_read_until_the_end_of_the_data_file` and, expected to fail, `a_short_read_whose_count_the_program_ignores_is_refused`.
