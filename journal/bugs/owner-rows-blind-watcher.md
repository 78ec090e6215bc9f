# An owner's other rows delayed a watcher beyond a window

**Found by** the tester of the core, a model: open-batches-blind-watcher, the discovery in hedged-reads-blind-watcher, and a lead on huge selections.

**Symptom.** A lie became final before `gerdt watch` had found the job or its claim. The owner had created 400,000 empty batches, or large
inputs for another beneficiary.

**Cause.** Each poll read all open batches and all new specifications, or all unsettled selected jobs, before it acted on any. The owner decides
how many those are, and no window counts bytes.

**Fix.** A separate poll reads the ledger's timers for the windows that close soon, which exist only while a bonded claim stands. It fetches the
selected jobs among them that are still unread. A selection is read in pages, each of which also has those jobs.

**Rejected.** Polling the highest limits first. The owner sets limits for free.

**Cost.** One more request per poll. The worker depends on the layout of the ledger's timers. Under protocol version 3, which has other timers,
nothing changes. An owner can still lengthen the poll with claims, for a locked bond each.

**Tests.** `a_lie_is_challenged_while_the_owners_other_rows_are_still_being_read`, `every_page_of_a_huge_selection_has_the_jobs_whose_windows_close`.
