# `rules propose --parameter watch_cores=2000` gave a type error under protocol version 3

- **Found by:** The tester of migrations, a model.
- **Symptom:** The documented command printed `invalid type: string "2000", expected u64`, and named no version.
- **Cause:** A parameter's type comes from its serialized value, and the rules of version 3 have no `watch_cores`. The command did not check the version.
- **Fix:** `rules propose` is refused before version 4, naming that version.
- **Cost:** None. No proposal could be written under version 3, because `watch_cores` could not be set and 0 is invalid.
- **Test:** `a_proposal_before_version_4_is_refused_with_the_version`.
