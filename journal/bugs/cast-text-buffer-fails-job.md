# A complete text that was read through a cast to `char *` failed the job

- **Found by:** The tester of compilers, a model. A regression of [truncation-checks-miss-sdk-builds](truncation-checks-miss-sdk-builds.md).
- **Symptom:** A discarded `fread((char *)(header + 1), 1, 4095, file)` failed as a read of a truncated file.
- **Cause:** gcc removes casts of pointers, so the plugin saw a buffer of numbers.
- **Fix:** Only `fread`'s element size rules out a text. A read by bytes may get any text, except that a buffer of reals must get UTF-8.
- **Open:** Another text in a buffer of reals still fails, and so does any text that is read [in multiples of the numbers' size](truncated-grid-passes-as-text.md).
  Without the cast, each equals a truncated table, and gcc's first tree (`-fdump-tree-original`) already lacks it.
  `12 Köln` and a newline in Latin-1 are also the eight bytes of one real, so no check at the read can be right for both models.
- **Cost:** A truncated table that is read by bytes gets its native outcome if it has integers without any control byte, or reals whose bytes are all printable UTF-8.
- **Tests:** `a_text_may_be_read_into_storage_of_another_type`, `a_utf8_text_may_be_read_into_an_array_of_reals` and, expected to fail, `a_non_ascii_text_may_be_read_into_an_array_of_reals`.
