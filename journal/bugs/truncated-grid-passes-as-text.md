# A truncated grid of numbers passed as a text

- **Found by:** The tester of frames, a model. A regression of [cast-text-buffer-fails-job](cast-text-buffer-fails-job.md).
- **Symptom:** With half of a file without control bytes, a model paid 100,000.00 for 0.00, as its native build does. It read `int16_t` by rows, or records of reals through a global pointer.
- **Cause:** The plugin compared `fread`'s element size only with that of one number, and took every unnamed pointer for `header + 1`.
- **Fix:** Any multiple of that size, or a variable size, rules out a text. Only the expression `header + 1` is exempt.
- **Cost:** `fread((char *)numbers, sizeof numbers, 1, file)` of a shorter text must use the count.
- **Test:** `a_discarded_short_read_of_rows_or_through_a_global_pointer_fails_the_job`.
