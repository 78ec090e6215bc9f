# Execution fees move funds that are under a lien

Open. No fix was tried.

- **Found by:** The tester of rewards, a model. Release 0.4.0 has no liens.
- **Symptom:** A lien refused a verifier's transfer of 1,100 to its second account. The verifier then submitted 15 jobs at a low `--rate` to that
  account's executor and aborted them, which paid it 1,055 of fees. Its false confirmation left a debt of 1,031.39. No payout was wrong.
- **Cause:** Only `plan_transfer` enforces a lien. An execution fee can also move a balance to a chosen account.
- **Rejected:** Enforcing the lien when jobs are added. That would refuse the batches of an honest owner that is also a verifier, for as long as
  its confirmations stand. A hostile verifier could still [confirm from an empty account](unbonded-confirmation-is-free.md).
- **Test:** `an_execution_fee_leaves_a_lien_in_the_balance`, an expected failure.
