# A long job got no CPU time behind another owner's older job

**Found by** a model that tested the rules of protocol 7.

**Symptom.** A correctly declared job ran for one lending age in each lease, and was then paused. Its verifier missed the last deadline, and a false claim became final.

**Cause.** The worker ordered all lending leases by age, so the older owner had both the kept and the lent cores.

**Fix.** The worker interleaves them by owner, and rotates the owners once per lending age. See [waiting-jobs](../waiting-jobs.md).

**Cost.** If owners outnumber the cores, a rotation can discard the work since an execution's last save.

**Test.** `owners_share_the_cores_of_long_leases_equally_whatever_their_ages`.
