# Refused claims by digest slow blocks

Open for jobs with an eliminated trace or a certificate, each of which costs somebody a bond. Fixed for all others.

**Found by** a model, while measuring the checks that [the budget for refusals](invalid-candidates-stall-leaders.md) exempts.

**Symptom.** Refusing an unfunded claim of 141 bytes took 74 µs. By calculation, a faulty leader's block of 7,000, each checked twice,
took 1 s. A leader needed 3 s for a full lane of them in the two blocks after their funds were withdrawn; until then each needs a bond.

**Cause.** The check read the trace, of up to 33 KB, before the funds. Voters do not know its length, and leaders check every claim.

**Fix.** If the trace stands and its job has no certificate, only an admitted claim reads it. No verdict or state changes.

**Rejected.** A budget for claims could keep a valid challenge out of a block. The check cannot always omit the trace, because
certificates may refute it.

**Tests.** `the_refused_claims_of_an_accepted_block_stay_within_the_cost_limit` and
`the_refusal_of_a_claim_on_a_standing_trace_does_not_read_it`. `the_refusal_of_a_claim_on_a_refuted_trace_does_not_read_it` is expected to fail.
