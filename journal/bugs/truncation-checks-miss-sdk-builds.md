# Five SDK builds read zeros from a truncated data file

- **Found by:** The tester of models, a model.
- **Symptom:** With half of its table, each job paid 100,000.00 for 0.00, as its native build does.

| Model | Cause | Fix |
|---|---|---|
| `mmap` in a header, and loads in another source | The driver searched only the text of the named sources | The plugin reports what it checked, and the driver compiles again if the sources differ |
| Fortran's `bind(c, name="mmap")` | The plugin compared the name in the source | It compares the linker's name |
| A discarded `fread` with `_FORTIFY_SOURCE` | Inlining had made it `__fread_chk` | Reads are [redirected before inlining](checked-read-fails-job.md) |
| `mmap` with `PROT_WRITE` | The runtime copies the file to the heap, and the checks know only the read-only region | Open |
| A discarded `fread` of bytes that are all 32 or more | They pass for a text in a larger buffer | [The element size](record-with-byte-passes-as-text.md) or [a buffer of reals](cast-text-buffer-fails-job.md) rules out a text. Open for reads by bytes |

- **No fix for a buffer of bytes:** `fread(bytes, 1, 1000, file)` on 500 bytes of 200 is a truncated grid in one model, and a whole text in Latin-1 in another.
  The call, its types and the file are equal, and only the first should fail. Both get their native outcome. This argument covers no other type of buffer.
- **Failed attempt for a writable mapping:** Checks of loads and stores, which [failed valid models](bit-field-sentinel-fails-job.md). They must see every write, because a model maps a file writably to
  append a sentinel, which it then reads. Failing a mapping that is longer than the file would refuse that model.
- **Cost:** A command whose sources do not all map the file compiles twice. A discarded read loses the buffer check of `_FORTIFY_SOURCE`.
- **Tests:** `a_mapping_under_another_name_is_checked_in_every_source`, `a_short_read_whose_result_the_model_discards_fails_the_job`,
  `a_discarded_short_read_of_binary_data_without_control_bytes_fails_the_job` and, expected to fail,
  `a_load_of_absent_bytes_from_a_writable_mapping_fails_the_job` and `a_discarded_short_read_of_a_grid_of_bytes_fails_the_job`.
