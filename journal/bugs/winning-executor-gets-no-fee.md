# A lease holder that refuted another one stored no result and earned no fee

- **Found by:** The tester of settlement, a model. Release 0.4.0 has it.
- **Symptom:** An executor finished a job without a verifier during a network outage. A liar got the second lease and claimed first. The
  executor returned, challenged and won, but got no upload task. `batch wait --results` failed, and the fee returned to the owner.
- **Cause:** Every lease holder's claim after the first was treated as a possible copy (C5), whatever its trace. So the ledger ignored its
  commitment, and the settlement did not know that it was a lease holder's.
- **Fix:** Under protocol version 5, a later lease holder's claim on a trace on which no lease holder or verifier stands commits its encoding.
  `RivalExecutions` records it, and the settlement makes it the first candidate for the fee. It does not replace the job's lease, because
  a late liar could then take the fee from an honest first claim.
- **Failed attempt:** The commitment alone stored nothing on real processes. The lie had the right result, so the executor became the second
  claimant of the liar's encoding, without a task. It now always gets the task.
- **Cost:** One row per such claim until finality, and one scan per challenged job. The claim still counts as no execution in reports.
  A late liar that withholds a bad encoding now delays `batch wait --results` by one upload period, and loses its bond. On a devnet that
  took 61 s against 0.1 s, in one run each.
- **Test:** `a_late_executor_that_refutes_a_lease_holder_stores_its_result_and_earns_the_fee`.
