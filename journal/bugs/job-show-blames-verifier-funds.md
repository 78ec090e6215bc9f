# `job show` blamed funds that a confirmation does not need

**Found by** a model that read the code.

**Symptom.** A job was said to wait for its verifier's funds, instead of its claim.

**Cause.** The diagnosis did not know the liens of rule S8.

**Fix.** Where a lien is possible, it names the claim, and says that only a challenge needs the funds.

**Cost.** Two reads if the balance is below the bond.

**Test.** `a_job_waits_for_the_funds_of_a_confirmation_only_before_version_5`.
