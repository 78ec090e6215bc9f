# A validator missed its rotated key

**Found by** reading the chaos harness for waits without bound.

**Cause.** A validator read `consensus_key_file` once at its start, and polled only the `.next` file. If the operator renamed the second to the first
while the validator was starting or paused, it held only the retired key, and did not vote until its next restart.

**Fix.** Each poll reads the `.next` file and then `consensus_key_file`, so no rename falls between the two.

**Test.** The fourth rotation of `validator_switches_to_its_next_key_with_f_validators_down`.
