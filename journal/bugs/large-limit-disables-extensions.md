# An owner drained a watcher through the price of extensions

**Found by** the tester of the core, a model, in the fix for [slow-job-at-cap-outlasts-window](slow-job-at-cap-outlasts-window.md).

**Symptom.** A slow decoy with a huge limit and a right claim cost a watcher half of 200,000.00 for one extension. Another large job
reserved the rest, and a lie with a bond of 200.00 became final. In a second script, extensions-spend-challenge-bond, a watcher with 1.03
bonds paid for three extensions of its only job, and could then not challenge it.

**Cause.** An extension cost a share of the bond, which follows the limit. The limit returns to the owner, so it set the price for free.

**Fix.** The price follows `min_bond` and the replay share alone. A higher step limit raises it, but also lengthens the window.

**Rejected.** Never spending below the job's own bond. The window then closes instead, while further extensions can still reach the replay.

**Cost.** A stranger delays a job of 10^10 steps by 32 minutes and a replay for 126.80, whatever its limit. At a limit of 1,000,000.00 that
cost 10,100.00. A watcher still needs funds for each slow job, as the guarantees say.

**Test.** `the_owners_limit_does_not_raise_the_price_of_extensions`.
