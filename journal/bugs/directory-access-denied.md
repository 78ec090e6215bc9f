# `access` denied every directory

**Found by** a model that tested the machine. A model that tested its directory with `R_OK | X_OK` paid 125,000.00 for 25,000.00.

**Cause.** `faccessat` refused `X_OK` without looking at the file.

**Fix.** In [machine 5](../machine-5.md) it follows from the status that `stat` reports, and created files keep their mode.

**Test.** `generated_system_calls_agree_with_qemu`.
