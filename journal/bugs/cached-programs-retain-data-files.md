# Each cached program kept a copy of its last data file

**Found by** a model that tested the system's limits.

**How it showed.** After eight batches with different models and data files, an idle executor held eight memfds of 256 MiB, which the resident size omits.

**Cause.** `LoadedProgram` owned the copy that guests map.

**Fix.** `SharedData` owns it, so all programs share it and it ends with the file. A worker also closes the copies of unused cached files when it needs another.

**Cost.** A cached file that is used again is copied again.

**Test.** `only_the_latest_data_file_keeps_its_host_file_whatever_the_programs`.
