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

**Not covered.** The rest of the file's last page reads as zeros, as in a mapping on Linux; the sample checks that part. Page protection is no finer, and
moving the file to the end of its pages would misalign it. A native build reads the same zeros. A bound rounded up to 8 bytes, for the string functions, seems possible:
leave the partial page unmapped and interpret its loads. That is untried, and would interpret every load of a small input. `a_load_of_absent_bytes_in_the_last_page_of_the_data_file_traps` is expected to fail. RV64IM programs and
batches of version 2 have only the sample.

**Cost.** A new machine version, 16 bytes per witness, and one transaction before a program's first batch.

**Tests.** `a_load_of_absent_bytes_traps_only_from_version_3`, `loads_at_every_boundary_agree_after_translation`,
`a_load_that_another_job_cannot_read_is_skipped`, `version_2_keeps_its_hashes`, and the ledger's `machine_2` tests, which dispute every step on both versions.
