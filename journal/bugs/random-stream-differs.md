# `ranlux24` gave another stream of floats

- **Found by:** The tester of models, a model.
- **Symptom:** 95,000.00 for 90,000.00, verified.
- **Cause:** `generate_canonical` truncates `logl(2^24) / logl(2)`, which is 24 on x86-64 and 23 with a 128-bit `long double`. It then drew twice.
- **Fix:** The SDK's `bits/random.tcc` specialized it for the two predefined engines of 24 bits. It now [covers all engines](random-draw-count-differs.md).
- **Test:** `standard_engines_give_the_streams_of_x86_64`.
