# Refused claims by digest slow blocks (open)

**Found by** a model, while measuring the checks that [the budget for refusals](invalid-candidates-stall-leaders.md) exempts.

**Symptom.** Refusing an unfunded claim of 141 bytes takes 74 µs. By calculation, a faulty leader's block of 7,000, each checked twice,
takes 1 s. A leader needs 3 s for a full lane of them in the two blocks after their funds are withdrawn; until then each needs a bond.

**Cause.** The check reads the trace, of up to 33 KB, before the funds. Voters do not know its length, and leaders check every claim.

**Rejected.** A budget for claims could keep a valid challenge out of a block. The check cannot always omit the trace, because
certificates may refute it.

**Test.** `the_refused_claims_of_an_accepted_block_stay_within_the_cost_limit` is expected to fail.
