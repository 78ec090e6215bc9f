# A saved import was reported as unavailable

**Found by** a model that tested the clients.

**Symptom.** If the reads for the summary failed, the error mentioned no write.

**Cause.** That error was returned unchanged.

**Fix.** It says that the import is saved, and is an unknown outcome.

**Test.** `an_error_after_an_import_says_that_it_is_saved`.
