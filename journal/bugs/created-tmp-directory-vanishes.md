# A directory `tmp` that a model had created vanished

**Found by** a model that tested machine 5. After `create_directories(absolute("tmp"))`, a listing paid 0.00 for 1,000.00.

**Cause.** The working directory was `/`, so that path was also Linux's `/tmp`. The runtime guessed which one was meant, and removed the directory while it was empty.

**Fix.** [The working directory is `/gerdt/1/2/3/4/5/6/job`](../machine-5.md#the-working-directory), and `/tmp` is outside it. The guess is deleted.

**Cost.** `create_directories` looks for the absent `tmp`, so that model needs `--optional-path tmp`, as for any other name. Without it the sample refuses the batch.

**Test.** `a_directory_tmp_that_is_created_by_its_absolute_path_stays`, `generated_system_calls_agree_with_qemu`.
