# Another source reads zeros from a writable mapping (open)

- **Found by:** The tester of mappings, a model.
- **Symptom:** `get_loss(&grid[i])` on 400 of 500 doubles paid 1200.00 for 1500.00, as on Linux. A read-only mapping fails the job.
- **Cause:** [Writable mappings are unchecked](truncation-checks-miss-sdk-builds.md).
- **Failed attempt:** Their check counted each pointer argument as the store of a sentinel. It [failed valid models](bit-field-sentinel-fails-job.md) even so, and was removed.
- **Test, expected to fail:** `a_load_of_absent_bytes_through_a_pointer_argument_fails_the_job`.
