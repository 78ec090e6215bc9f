# C++ with Fortran and OpenMP crashed at its exit

**Found by** a model that tested the machine. The job failed with a fetch fault.

**Cause.** libgfortran calls the thread library through weak references, which the SDK forced in only for the driver `gfortran`.

**Fix.** Every link forces them in.

**Test.** `every_idiom_reads_a_whole_file_and_fails_on_a_truncated_one`, whose model is such a program.
