# A lone submitter paid 340 times its planned fee

**Found by** a model that tested limits. 20,000 jobs with inputs of 4 KB were planned at 1,204.84, and burned 412,335.27 on an idle chain.

**Cause.** The client paced by jobs, not bytes, so its own backlog raised the fee with each block. The plan showed only the minimum.

**Fix.** Bulk writes are [paced by bytes and by the fee](../fee-pacing.md). The plan also states the export's fees, and the maximum of both.

**Cost.** Tens of MB take at least a third longer, and a write above 768 KiB reads one row for each block.

**Tests.** `a_lone_submitter_sends_no_more_than_a_block_takes`, `the_plan_states_the_fees_of_the_export`, and those of `pacing.rs`.
