# One changed beneficiary made the advised release pay a whole night twice

**Found by** a model that tested payments.

**Symptom.** The export counted 20 ambiguous jobs and showed one job's question. Its answer paid 19 changed readings in full, on top.

**Cause.** The error showed only the least question, and `--all-ambiguous` released the jobs of every question as duplicates.

**Fix.** The error lists each question with its own count. The release selects only changed beneficiaries, and prints what it pays.

**Test.** `the_release_of_a_changed_beneficiary_answers_no_changed_reading`.
