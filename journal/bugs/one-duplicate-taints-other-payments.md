# The words "double-check" and a name were taken for a duplicate

**Found by** a model that tested the fixes of bank replies and of the dashboard, before their release.

**Symptom.** A return became a conflict, and a rejection made the later returns of its whole file conflicts.

**Cause.** The stems of the word were too short.

**Fix.** They are longer words and phrases. A true duplicate still has that effect on its file, which the guide now states: the report has the bytes of one about a second copy.

**Test.** `a_name_or_another_reason_is_no_duplicate`.
