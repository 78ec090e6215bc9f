# Claimed jobs with large inputs delayed a watcher beyond a window

**Found by** the tester of bonds, a model.

**Symptom.** An owner's executor claimed 1,600 jobs with inputs of 60 KiB for another beneficiary. A watcher on a link of 5 Mbit/s did not find
its own job, and a lie became final.

**Cause.** The same as in [owner-rows-blind-watcher](owner-rows-blind-watcher.md) and hedged-reads-blind-watcher:
a watcher could neither select nor extend a job before it had downloaded bytes whose number the owner chooses. Those fixes only reordered the download.

**Fix.** Under protocol version 5 the ledger also stores a job with an input above 512 bytes without that input. Discovery reads that row, and only
the declared rates of the selected jobs. The input is part of the execution, so a late one gets an extension like a late program.

**Rejected.** An index by beneficiary. The owner would give the large inputs to the selected beneficiary.

**Cost.** One row per job with a large input, one request per execution of such a job, and two more round trips per poll that finds jobs.
An owner can still lengthen a poll by about 1 KiB per standing claim. Jobs from before version 5 have no such row.

**Tests.** `the_large_input_of_a_claimed_job_does_not_delay_another_challenge`,
`a_window_is_extended_until_the_input_arrives_and_a_right_claim_is_then_confirmed`.
