# A pending challenge had no reserve until its lease was late

- **Found by:** A review of the scheduler, by a model. It is shown on the ledger alone.
- **Symptom:** A verifier gets the funds for a refused challenge. A confirmation locks part of them before the resend, which is refused again.
- **Cause:** The extra core lets other jobs continue from the first refusal, but the reserve (S8) lists the challenge only once its lease is late.
- **Unfinished attempt:** Starting the reserve at the registration that lists the job, as part of the attempt on
  [unfunded-first-claim-blocks-other-owner](unfunded-first-claim-blocks-other-owner.md). Its test failed because the confirmations preceded
  the funds, which is [offline-coverifier-locks-challenge-bond](offline-coverifier-locks-challenge-bond.md).
- **Fix:** That bug's: the challenge reclaims the confirmation's bond. First claims and leases can still
  [lock the funds](other-claims-lock-challenge-bond.md).
- **Test:** `funds_that_arrive_before_a_lease_is_late_go_to_its_challenge`.
