# An owner that understates its time gets most of a worker

**Found by** the tester of scheduling, a model.

**Symptom.** Two owners had identical jobs on one watcher. The one that declared a 40th of the other's time got 20 of the first 24.
On the ledger alone the effect lasts, in both pools: the other owner keeps 14 to 21% of the time, or 3 to 8% beside jobs 25 times as long. P6 promises half.

**Cause.** A lease counts as its declared time, both in the prefetch window (S2) and in the load (S6). So an owner fills the window with many
long jobs. They count as whole cores once they are late, but that ends with them, and the next ones fill it again.

**Wrong guess.** The discount for unfunded challenges. A funded verifier gives the same counts.

**Failed attempt.** Counting every lease as a whole core. Identical jobs of 4 s or less then got 47 to 49%, but an owner beside longer ones still
only 13%. Between two honest owners, the one with shorter jobs fell from 50 to 13%.

**Untried.** Charging owners for measured time. The ledger sees only how long a lease is held, which includes its wait behind the other
owner's jobs, so workers would have to report it.

**Fix.** Workers report their CPU time. See [Leases without fines](../leases-without-fines.md).

**Test.** `an_owner_keeps_its_share_beside_one_that_understates_its_time`.
