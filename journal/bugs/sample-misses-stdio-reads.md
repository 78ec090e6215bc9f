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

The second is right, and is how every loop until the end of a file reads. Only the first one's author knows how long the
file should be, and its native build pays the same wrong amount. Comparing runs with differently filled buffers fails too: the
buffer is the program's own zeroed array. The compiler can refuse the first, with `-D_FORTIFY_SOURCE=1 -Werror=unused-result`, as a reviewing
model found. That is no default, because it also refuses valid models that ignore the result of `scanf` or `write`, or check `feof` instead.
docs/own-model.md names the options.

**Cost.** A program that probes far past the end of its file fails although it runs on Linux.

**Tests.** `absent_bytes_that_a_system_call_reads_are_refused`, and, expected to fail, `a_short_read_whose_count_the_program_ignores_is_refused`.
