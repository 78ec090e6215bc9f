# A written file was no newer than the dataset

**Found by** a model that tested the clients. A model that reads the newer of two files paid 30,000.00 for 75,000.00.

**Cause.** Every file had the time 0.

**Fix.** In [machine 5](../machine-5.md) each written file is newer than all others. A dataset has no times, so its files all keep 0, as runtime.md now says.

**Test.** `generated_system_calls_agree_with_qemu`.
