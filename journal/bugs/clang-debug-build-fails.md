# `gerdt-clang -g` did not build

- **Found by:** A model that built the models in `guests/` under a matrix of options.
- **Symptom:** `non-constant .uleb128 is not supported`. The SDK of 0.4.0 builds the same command.
- **Cause:** For `rewrite.awk`, clang uses the GNU assembler, which rejects the label differences in its DWARF 5.
- **Fix:** clang emits DWARF 4.
- **Cost:** None, because the executable is stripped.
- **Test:** `clang_builds_a_checked_model_with_debug_information`.
