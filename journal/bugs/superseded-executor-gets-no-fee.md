# An on-time executor that refutes a late liar stores no result and earns no fee

- **Found by:** The tester of rivals, a model. Release 0.4.0 has it.
- **Symptom:** On a job without a verifier, a liar holds the late lease and an honest executor the second one. The executor finishes during
  a short outage, and the liar claims first. The executor challenges and wins, and gets its share of the bond. Nothing is stored, and the
  fee returns to the owner. The payout is right. If the executor's lease is late too, it stores the result and is paid.
- **Cause:** The liar's claim ends the newer lease (`replace_lease`), and the ledger keeps no record of its holder. So the executor's
  claim is no lease holder's, and [`is_rival_execution`](winning-executor-gets-no-fee.md) ignores its commitment.
- **Rejected:** Keeping the newer lease as a late one. Its holder was on time, but would keep a bond locked and could be fined.
- **Not tried:** Recording the superseded account until finality, and counting it in `is_rival_execution`. That needs new state for each
  such job.
- **Fix:** Any executor whose challenge introduces a trace stores its result and can earn the fee.
- **Test:** `an_on_time_executor_that_refutes_a_late_liar_stores_its_result_and_earns_the_fee`.
