# With a slow clock, the dashboard said "on time" after the cut-off

**Found by** a model that tested the clients and connectors.

**How it showed.** With a clock 10 minutes slow and an unsettled job, the page was green after the cut-off.

**Cause.** The process and the page compared their own clocks with a cut-off that block timestamps define.

**Fix.** Both use the latest certified timestamp plus the time since it was read. A process that has not yet seen a quorum cannot know that
block's age, so it takes the later of that time and its own clock.

**Cost.** One more small read per poll. The time lags by up to a second and a block.

**Test.** `the_system_clock_does_not_decide_the_cutoff`, `the_clock_of_the_browser_does_not_decide_the_cutoff`.
