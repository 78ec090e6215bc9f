# The SDK's checks reordered operands

- **Found by:** The tester of models, a model.
- **Symptom:** `read_integer() - read_integer() / count` and `read_integer() - (long)read_real()` read the right operand first, and paid 0.00 for
  75,000.00. A regression of [x86-divergences](x86-divergences.md).
- **Cause:** gcc's sanitizers wrap a division or a cast in a comma expression, which the front end moves before the other operand.
- **Fix:** gcc gets neither option. `rewrite.awk` already checked every division instruction, and `arithmetic.c` now checks unsigned 128-bit divisions too.
  The plugin inserts the sanitizer's check of a cast during gimplification, when the order is fixed. clang keeps both options.
  In Fortran the plugin checks only conversions from or to 128 bits, which are no instruction that `rewrite.awk` could check.
- **Remainder:** [order-differs-without-plugin](order-differs-without-plugin.md).
- **Cost:** In Fortran, a value that fits 32 bits wraps around in an 8-bit or 16-bit integer, as on x86-64, where `floor` failed the job.
- **Tests:** `checks_of_divisions_and_casts_keep_the_order_of_operands`, `invalid_arithmetic_fails_a_c_model`.
