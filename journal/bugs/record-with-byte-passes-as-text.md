# A truncated table of unions, or of records with a `char`, passed as a text

- **Found by:** The tester of compilers, a model.
- **Symptom:** With half of a file without control bytes, a discarded `fread` paid 100,000.00 for 0.00, as the native build does.
- **Cause:** The plugin required every field to be a number of several bytes, and ignored the element size.
- **Fix:** An `fread` is binary if its element size is that of the buffer's type, which contains such a number, or is 2, 4 or 8 for several elements behind `void *`.
- **Rejected:** Any element size above 1. A model may read a text in blocks of 512 bytes, or into one record of a `char` array and a length.
- **Cost:** A model that reads a text in such elements must use the count.
- **Test:** `the_element_size_of_a_discarded_short_fread_rules_out_a_text`.
