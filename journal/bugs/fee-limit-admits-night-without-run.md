# A daily fee limit admitted a night's jobs, but not its run

**Found by** a model that tested the clients. With the limit at the planned fees, `settle` spent them on the jobs, and then exited with 6 at each repetition.

**Cause.** The plan and the check omitted the export. A mempool's refusal proves nothing, so it counted as an unknown outcome.

**Fix.** `settle` checks the limit against both fees before it spends anything. A refusal for the key's limit or role, or for lack of funds, gives status 1.

**Cost.** It also refuses a night whose export would fall into the next fee day. **Test.** `a_fee_limit_that_excludes_the_export_refuses_the_night`.
