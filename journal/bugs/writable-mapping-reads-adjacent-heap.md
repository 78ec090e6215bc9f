# A read past a writable mapping gets the heap's bytes (open)

- **Found by:** The tester of mappings, a model.
- **Symptom:** A model mapped the `st_size` bytes of a file with 400 of 1000 doubles, copied 1000, and paid 1200.00 for 3000.00. On Linux, that read is out of bounds too.
- **Cause:** The runtime copies a writable mapping to the heap, where other blocks adjoin it.
- **Failed attempt:** [The removed checks](bit-field-sentinel-fails-job.md) covered only the rest of the last page.
- **Not tried:** Reserving addresses after the copy, and checking each load against them. The machine cannot protect single pages of the heap.
- **Test, expected to fail:** `a_copy_past_the_last_page_of_a_writable_mapping_fails_the_job`.
