# A later surcharge exceeds a watcher's reserve

**Found by** a model that tested the independent watcher, as a lead.

**Symptom.** In a simulation of the spending plan, a surcharge (B3) that follows the extensions of other jobs makes a lie final.
So does one that makes a long trace's claim unaffordable.

**Cause.** The reserve had the current fee. A claim counted as funded with a fixed margin, and its window then got no extension.

**Fix.** Reserves have the highest fee, and a claim's cost includes the current fee of its size.

**Rejected.** Extensions without a surcharge. One that its own block invalidates pays only the fee, so filling the lane would be cheap.

**Cost.** Up to 41 per lie is not spent on unexecuted jobs, at the default fee.

**Tests.** `unexecuted_jobs_leave_the_highest_surcharge_on_a_found_lie_and_a_later_one` and
`a_lie_is_extended_if_a_surcharge_makes_its_claim_unaffordable`.
