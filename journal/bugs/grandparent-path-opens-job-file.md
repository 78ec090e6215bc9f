# `realpath("../../x")` opened the job's own `x`

**Found by** a model that tested the new working directory. It paid 150,000.00 for 75,000.00, as on machine 4.

**Cause.** glibc removes `..` by the path's text, and the resulting `/x` means the job's file.

**Fix.** [The working directory](../machine-5.md#the-working-directory) is eight levels deep, so the path is absent, which fails the job.

**Test.** `a_resolved_path_in_the_parent_directory_is_no_file_of_the_job`.
