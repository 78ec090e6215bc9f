# A chaos run repeated a refused export for ever

**How it showed.** `every_promise_holds_under_seeded_faults` usually takes 170 s. In 2 of 5 runs with its seed, and none of 7 with others, at a load average of 65 to 100,
it ran until its timeout, although every job was settled. The harness named only its stage, so nobody could tell that from a stuck job.

**Cause.** A batch without a verifier settled a liar's payout of 0.00, and the controller released it with `--unverified`. The verified copy of that job
then had another result for the same key, 333.85. Both exports refused and asked the operator, as the guide promises. The harness had no operator for that question.

**Wrong guess.** From the code, we expected a [rotated key that its validator never reads](renamed-next-key-is-never-read.md). That bug was real, but not this one.

**Fix.** The exporter holds the job that the refusal names, and exports again. The checker accepts such a refusal only if a wrong outcome of that key was released.
A run that waits logs its stalled clients with their last errors, every validator's state, and the unfinished jobs, tasks and workers, each minute and in its failure.

**Test.** `only_a_released_wrong_outcome_makes_a_copy_ambiguous`.
Afterwards 7 runs with the test's seed passed, and one of them met such a refusal.
