# `release --all-ambiguous` also released an unverified job

**Found by** a model that tested payments.

**Symptom.** 900.00 was paid for a job without a verifier, although nobody passed `--unverified`.

**Cause.** The command and Python assumed that an ambiguous job is verified, and recorded an unverified release.

**Fix.** `plan_decision` chooses each job's entry, and a selection keeps the job's own `--unverified`.

**Test.** `a_release_of_all_ambiguous_jobs_accepts_no_unverified_one`.
