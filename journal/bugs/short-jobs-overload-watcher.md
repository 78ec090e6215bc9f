# Many short jobs overloaded a watcher

**Found by** the script of [fast-jobs-drain-watcher](fast-jobs-drain-watcher.md), and traced by a model.

**Symptom.** On an overloaded machine, at about 700 jobs a second, a watcher missed thousands of 120,000 jobs, and a later lie became final.
With 10 ms for each operation on a trace or verdict file, 3,000 jobs sufficed.

**Cause.** One thread ran discovery, polls, extensions and the start of each execution. For each job, discovery looked for a saved trace,
the execution saved one, and the poll replaced it with a verdict. The pages of a poll skip no job (`the_pages_of_a_huge_selection_omit_no_job`).

**Fix.** Those tasks have separate threads, and one more applies all writes in order. Discovery reads only the files that existed at the start.
A job is counted as checked or settled only once its trace is saved, so a restart can derive every verdict that was counted but not written.

**Cost.** A count can lag by one more poll, and by the disk's backlog, whose traces stay in memory. The client still writes each new height
to `data_dir` before it returns a reply, which does not grow with the jobs. A watcher that cannot execute the jobs at their rate still pays extensions.

**Tests.** The worker's `slow_disk` module, and `independent_watcher_has_a_thread_for_each_task_besides_its_poll`.
