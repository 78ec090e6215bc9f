# The SDK's checks overwrote a register of clang's code

- **Found by:** A run of the third-party benchmarks, by a model.
- **Symptom:** SQLite built with `gerdt-clang` trapped in `memset`. Any function with enough live values could compute a wrong number in silence.
  A regression of [x86-divergences](x86-divergences.md).
- **Cause:** The code that `rewrite.awk` inserts uses t6. clang 14 accepts `-ffixed-x31`, but drops it from each function's target features, and allocates t6.
- **Fix:** In a file whose assembly names t6, each check takes a register that its instruction does not name, and saves it below the stack pointer.
- **Cost:** In such a file, 2 more instructions per check, and 4 per large frame.
- **Tests:** `checks_preserve_every_register_of_the_model`, `no_frame_skips_the_gap_below_the_stack`.
