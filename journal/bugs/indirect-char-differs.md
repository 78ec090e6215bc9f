# A call through a pointer lost a `char` above 127

- **Found by:** A model, while fixing [sdk-char-abi](sdk-char-abi.md).
- **Symptom:** A pointer to `std::ostream::put` wrote nothing for `'\xff'`.
- **Cause:** `rewrite.awk` converted the `char` only in direct calls of libstdc++.
- **Fix:** It replaces the address of each such function with that of a thunk, which converts it. The linker keeps one thunk per function.
- **Cost:** Up to three instructions per call.
- **Test:** `a_char_passes_through_a_member_function_pointer_as_on_x86_64`.
