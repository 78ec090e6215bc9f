# The SDK replaced a model's own `div`

- **Found by:** The tester of models, a model.
- **Symptom:** 13,500.00 for 27,000.00, verified. A regression of [x86-divergences](x86-divergences.md).
- **Cause:** `--wrap=div` redirected every call from another file to the SDK's checked division.
- **Fix:** The SDK's `div`, `ldiv` and `lldiv` are weak, and follow the model's files. Before them, they would still replace a member of an archive.
- **Cost:** With an explicit `-lc`, a model gets the C library's unchecked ones.
- **Test:** `a_model_may_define_div_in_an_object_or_an_archive`.
