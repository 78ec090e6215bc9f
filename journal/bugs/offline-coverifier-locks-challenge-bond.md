# Another owner's offline verifier locked the bond that a challenge needed

- **Found by** a model that tested watchers' registrations. Release 0.4.0 has it too.
- **Symptom:** A verifier with funds for 5 bonds confirmed 8 jobs whose second verifier was offline. Its challenge of another owner's job was
  refused 50 times, and a payout of 0.00 instead of 1361.41 became final, unverified.
- **Cause:** Confirmations lock the whole balance until the other verifier claims (C6). The reserve of S8 keeps only funds that return.
- **Test:** `confirmations_that_wait_for_another_verifier_prevent_no_challenge`.
