# A worker kept a data file for each of its last 128 jobs

**Found by** the tester of workers, a model.

**Symptom.** After 25 jobs on five files of 32 MiB, an idle worker used 862 MiB.

**Cause.** Cached executions held their files, so an eviction freed nothing and the next job loaded another copy.

**Fix.** Only traces and snapshots outlive a task. A file in use is never evicted, and at most two others stay. Two leases per thread
load their files, an upload holds none, and those of idle machines count towards the snapshot cache.

**Cost.** A worker that alternates among more than two files downloads them again.

**Test.** `ended_jobs_do_not_retain_their_data_files`, `only_two_leases_per_thread_load_their_data_files`,
`the_upload_of_a_cached_result_loads_no_data_file`, `a_cached_machine_keeps_its_data_file_only_if_the_cache_can_hold_it`.
