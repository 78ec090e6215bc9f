# A bond takes the reserve for a longer lie

**Found by** a model that tested the watcher's reserves.

**Symptom.** A watcher with 10,450 bonds 10,100 on a short lie. A later lie whose extensions cost 560 becomes final.

**Cause.** The reserve follows the admitted jobs, and the owner chooses the next one.

**Partial fix.** The reserve omitted due jobs, and an unaffordable job hid the affordable ones. It is now the largest affordable one among all
admitted jobs (`an_unaffordable_job_does_not_hide_the_reserve_for_an_affordable_one`).

**Attempt.** A reserve of a second bond, or of the largest job that the rules admit if the balance covers it. That stops this lie. But a watcher with
less than two bonds then pays for 16 extensions of every lie, earns no reward, and delays the job until its replay.

**Limit.** A balance B below the largest job's cost has no choice that is safe against every later job. Let the lie's bond be b and its extensions cost e < b.
The bond loses to a lie during the dispute that costs between B - b and B - e. The extensions lose to a lie after it that costs between B - e and B.
The ledger is the same in both cases when the watcher must choose.

**Rejected, not implemented.** Extensions on credit, secured by the posted bond. A liar would spend that credit before its bond is slashed. Only the
burned half (B2) can secure it without making delays cheaper or taking the winners' reward, and that half would not stop the test's lie.

**Fix.** [Bonds and reserves have half of the funds each](../watcher-reserves.md), so a bond no longer decides which jobs are covered. The watcher
above extends the first lie and covers the second. The limit remains for a job that costs more than half of the funds, which is named at its admission.

**Test.** `a_bond_leaves_the_extensions_of_a_longer_lie_that_is_admitted_later`.
