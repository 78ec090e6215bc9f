# Many short jobs overload a watcher (open)

**Found by** the script of [fast-jobs-drain-watcher](fast-jobs-drain-watcher.md), and traced by a model.

**Symptom.** On an overloaded machine, at about 700 jobs a second, a watcher missed thousands of 120,000 jobs. In two runs a later lie became final.
Its polls were 35 s apart, its reads timed out, and none of the extensions that it logged reached the ledger.

**Cause.** One thread ran discovery, polls, extensions, the start of each execution and every file operation. In samples it was almost never idle:
it ran, or waited for the process's memory map, the disk or a core. The pages of a poll skip no job (`the_pages_of_a_huge_selection_omit_no_job`).

**Partial fix.** `gerdt watch` runs those tasks on separate threads. In one run under similar load it then missed no job and
challenged the lie, but paid 5,563 for extensions. No test covers that.

**Open.** The poll still writes each verdict and deletes each trace itself, so a slow disk delays its challenges. Those writes need their own
queue. A short job's window also closes soon from its claim on, so each page of a poll includes all such jobs.

**Test.** `the_verdict_on_another_job_does_not_delay_a_challenge`, expected to fail.
