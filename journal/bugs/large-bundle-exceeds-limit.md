# The evidence of a million payable jobs could exceed its limit

**Found by** a model, from reading the code.

**Symptom.** Extrapolated from 1,024 jobs, a million take 3.8 GB. With inputs of 600 bytes no command could read the bundle. Release 0.4.0 had room for 3 KB.

**Cause.** Format version 3 has three more proofs for each payable job, but kept the limit of 4 GiB.

**Fix.** The limit is 8 GiB.

**Cost.** A file that only starts like a bundle can take twice the memory.

**Test.** `the_bundle_of_the_largest_payable_batch_is_within_the_limit`.
