# Earlier extensions of a large backlog take a watcher's reserve

**Found by** a model that tested the independent watcher, as a lead.

**Symptom.** A watcher with 1,100 started beside 200 jobs with eight extensions each. It spent all but 0.84, and kept no reserve for a lie.

**Cause.** It read the extension counts of only 128 jobs, and priced the others as first extensions.

**Fix.** It reads all counts, as ranges. The lies have a loop of their own, which does not wait for that read.

**Cost.** One more row per due job and poll.

**Tests.** `earlier_extensions_of_a_large_backlog_do_not_cost_the_reserve`.
