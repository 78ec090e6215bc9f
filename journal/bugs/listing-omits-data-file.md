# A listing omitted the data file

**Found by** a model that followed the testers' leads. `glob("dat*")` found nothing, and the job paid 0.00 for 75,000.00.

**Cause.** `data` and the payout were resolved by name alone, outside the lookup that directories use. So `data/x` also gave `ENOENT` for `ENOTDIR`.

**Fix.** In [machine 5](../machine-5.md) the one lookup finds them, and the root lists them.

**Test.** `generated_system_calls_agree_with_qemu`, and `a_model_finds_and_copies_files_as_under_qemu`.
