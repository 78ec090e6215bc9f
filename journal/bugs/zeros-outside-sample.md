# Reads outside the sample got zeros

**Found by** the tester of the known issues, a model. With half of a data file, jobs were exported with 187,500.00 for 37,500.00.

**Cause.** The machine read absent bytes as zeros, and the sample observes only the start of 8 jobs.

**Fix.** In machine version 3 a load outside the job's pages traps. The state holds the ends of the input's and the data file's pages, so a
witness needs no further leaf, and translated code needs no compare, because those pages stay unmapped. The trap is a `Runtime` code, which
release 0.4.0 can decode.

**Choosing the version.** The batch's `machine_version` selects it. A marker in the ELF file was rejected: it changes the program's hash, on which
rate caps and the detection of repeated jobs rest. Selecting it at the upload would leave every existing model on version 2. The runtime is part
of the image, so the ledger needs a second commitment, which a repeated chunk of the upload pays for.

**What the change would have broken.**
- The prefetcher repeats loads from constant addresses that one job could read. Another job of the program would have crashed the process.
- `gerdt watch` of release 0.4.0 ignores `machine_version`, and would have lost a bond on every job. Terminal states of version 3 carry a tag, and the
  ledger refuses a trace without it.

**The rest of the last page.** Page protection is no finer than 4 KiB, so the SDK's gcc plugin compares each load that may reach the file with its end.
That also works on version 2, and on version 1, where it covers the whole region. One zero byte stays readable, because a loop over a text reads its terminator exactly as another reads an absent byte.
Only sources that can see the file are checked: checking all added 0 to 63% more steps in the 11 floating-point benchmarks.
The first checks read the file's length and address, so the sample demanded a data file of models that use none.

**Still open** for a program that the plugin has not checked. It reads the zeros that Linux guarantees for a mapping, so its outcome is the native one, and only the
sample examines it. Unchecked RV64IM programs and batches of version 2 have only the sample for whole pages too. For clang,
`-fsanitize-coverage=func,trace-loads` could call a check at each load, which is untried. Two designs in the machine are possible, and were rejected for their cost without being built:
- Leaving the last page unmapped. Translated code loses its registers at a fault, so a table below 4 KiB would run wholly in the interpreter.
- A second view of the file that ends at a page boundary. Its start must stay aligned, which leaves up to 16 zeros after the file and 4,080 before it, and every
  worker would hold another copy. Existing programs and `mmap` could not use it.

**No rule in the machine is right for every program.** `for (; *level; level++)` over a mapped table relies on those zeros to end it, and glibc's `strlen` and
`memchr` load whole words past a text's end. A trap at the exact end fails these valid models. And a table of 500 levels has the same bytes as the first half of
one with 1,000, so the same program, input and file would have to pay in one case and fail in the other.

**Cost.** A new machine version, 16 bytes per witness, and one transaction before a program's first batch. A checked load takes 4 more
instructions: `terrain.c` has 17% more steps, and 34% more on version 1.

**Tests.** `a_load_of_absent_bytes_traps_only_from_version_3`, `loads_at_every_boundary_agree_after_translation`,
`a_load_that_another_job_cannot_read_is_skipped`, `version_2_keeps_its_hashes`, and the ledger's `machine_2` tests, which dispute every step on both versions.
For the last page, `a_load_of_absent_bytes_in_the_last_page_fails_the_job`, `a_load_of_absent_bytes_fails_the_job_on_machine_version_1` and, expected to fail, `a_load_of_absent_bytes_in_the_last_page_of_the_data_file_traps`.
