# `--allow-nan` with `--no-gc-sections` did not link

- **Found by:** The tester of the SDK's fixes, a model.
- **Symptom:** `undefined reference to __real_copysign`, a regression of [copysign-misses-nan](copysign-misses-nan.md).
- **Cause:** The wrappers were always compiled, but `--allow-nan` and `--machine 1` omit their `--wrap`. Section garbage collection hid that.
- **Fix:** They are in `copysign.c`, which is compiled only with that `--wrap`.
- **Cost:** None.
- **Test:** `allow_nan_links_without_section_garbage_collection`.
