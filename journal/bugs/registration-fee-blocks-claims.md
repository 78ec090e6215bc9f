# A worker without funds neither claimed nor drained

**Found by** the tester of operator tools, a model.

**Symptom.** A restarted worker that could not pay for its registration was fined for its leases. One without a balance could not
drain.

**Cause.** Claims waited for an accepted registration, and a drain cost a fee and any raise of `slot_deposit`.

**Fix.** A refusal for funds no longer withholds claims. From protocol version 5 a drain needs no funds.

**Cost.** One free transaction per paid registration. Under earlier versions a drain still needs its fee.

**Test.** `worker_claims_while_it_repeats_a_refused_registration`, `an_executor_without_a_balance_drains_after_a_raise_of_the_deposit`,
`a_restarted_executor_claims_its_lease_although_it_cannot_pay_to_register`.
