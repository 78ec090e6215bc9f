# The advice for a refused declaration paid a job twice

- **Found by:** The tester of the event rules, a model.
- **Symptom:** The correction of a wrong `--retry-of` or `--event` was refused. After the declarations that the error advised, the retry paid 7,000.00 again.
- **Cause:** The errors of [retry-declaration-pays-duplicate](retry-declaration-pays-duplicate.md) omitted that the requested original needs the new name too.
  A named batch ignores an older payer without a name.
- **Fix:** The error lists every declaration in order, derived from the events of both batches.
- **Replaced by:** [A correction in one step](advice-omits-other-attempts.md), because an export between the declarations could pay again.
- **Test:** `one_declaration_corrects_a_wrong_original_or_name`.
