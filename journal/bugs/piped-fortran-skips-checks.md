# Piped Fortran, and any build with `-fno-ident`, lost checks

- **Found by:** The tester of the SDK's fixes, a model.
- **Symptom:** `int` of a NaN paid 1000.00 for x86-64's 0.00 if the source was a pipe or `model.src`. With `-fno-ident`, C's `7 % 0` gave 7.
- **Cause:** `rewrite.awk` inferred the language from the file's suffix, and a compiler's output from `.ident`.
- **Fix:** The plugin marks Fortran's assembly, and the driver appends `-fident`. A build without the plugin, which warns, still depends on the suffix.
- **Cost:** `-fno-ident` has no effect.
- **Tests:** `piped_fortran_is_checked`, `a_model_built_with_fno_ident_is_checked`.
