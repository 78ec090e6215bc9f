# A declared event did not end a retry

- **Found by:** The history tester, a model.
- **Symptom:** A retry was declared with the name that it had inherited. It still followed its original, and its export paid 0 of 6 jobs.
- **Cause and fix:** Those of [late-declaration-overrides-saved-one](late-declaration-overrides-saved-one.md): the client skipped the write.
- **Test:** `a_declaration_of_the_inherited_event_ends_the_retry`.
