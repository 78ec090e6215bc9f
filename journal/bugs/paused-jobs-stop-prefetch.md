# Two slow jobs stop all prefetching

**Found by** a model that tested the watcher's reserves.

**Symptom.** Behind two unclaimed slow jobs with files of 4 MiB, a watcher paid 577 in extensions for 300 short jobs.

**Cause.** A file held its permits until its job ended.

**Fix.** A downloaded file releases them once its job or a later one has started. Its own start is not enough, because an overtaken job stays queued.

**Cost.** The files of all overtaken jobs are downloaded, 8 MiB at a time.

**Test.** `the_files_of_overtaken_jobs_do_not_stop_the_prefetch`.
