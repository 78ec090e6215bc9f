# Many programs or data files delay a watcher

**Found by** a model that tested the independent watcher, as a lead.

**Symptom.** With a round trip of 100 ms, 600 short jobs that used 40 programs in rotation cost a watcher over 1,200 in extensions, and so its bond.

**Cause.** A runtime keeps eight programs and two data files. A job downloaded any other on its core, and a window allows no time for that (C6).

**Fix.** `gerdt watch` keeps 256 MiB of files of up to 64 MiB. It downloads those of up to 4 MiB concurrently, at most 8 MiB ahead of the executions.
A download that still exceeds a job's checking time makes it a [slow job](slow-jobs-drain-watcher.md).

**Cost.** That memory.

**Tests.** The worker's `downloads` module.
