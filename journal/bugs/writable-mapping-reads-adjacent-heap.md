# A read past a writable mapping gets the heap's bytes

- **Found by:** The tester of mappings, a model.
- **Symptom:** A model mapped the `st_size` bytes of a file with 400 of 1000 doubles, copied 1000, and paid 1200.00 for 3000.00. On Linux, that read is out of bounds too.
- **Cause:** The runtime copies a writable mapping to the heap, where other blocks adjoin it.
- **Failed attempt:** [The removed checks](bit-field-sentinel-fails-job.md) covered only the rest of the last page.
- **Fix:** `mmap` returns a [bounded pointer](../machine-4.md#the-end-of-a-mapping).
- **Test:** `an_access_past_the_end_of_a_writable_mapping_fails_the_job`.
