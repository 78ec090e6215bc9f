# Five SDK builds read zeros from a truncated data file

- **Found by:** The tester of models, a model.
- **Symptom:** With half of its table, each job paid 100,000.00 for 0.00, as its native build does.

| Model | Cause | Fix |
|---|---|---|
| `mmap` in a header, and loads in another source | The driver searched only the text of the named sources | The plugin reports what it checked, and the driver compiles again if the sources differ |
| Fortran's `bind(c, name="mmap")` | The plugin compared the name in the source | It compares the linker's name |
| A discarded `fread` with `_FORTIFY_SOURCE` | Inlining had made it `__fread_chk` | Reads are [redirected before inlining](checked-read-fails-job.md) |
| `mmap` with `PROT_WRITE` | The runtime copies the file to the heap, and the checks know only the read-only region | Open |
| A discarded `fread` of bytes that are all 32 or more | They pass for a text in a larger buffer | Open |

- **Open:** Neither fix was tried. The first needs a second bound in every check, and must allow bytes that the model wrote. Accepting only UTF-8 would narrow
  the second, but refuse a text in Latin-1.
- **Cost:** A command whose sources do not all map the file compiles twice. A discarded read loses the buffer check of `_FORTIFY_SOURCE`.
- **Tests:** `a_mapping_under_another_name_is_checked_in_every_source`, `a_short_read_whose_result_the_model_discards_fails_the_job` and, expected to fail,
  `a_load_of_absent_bytes_from_a_writable_mapping_fails_the_job` and `a_discarded_short_read_of_binary_data_without_control_bytes_fails_the_job`.
