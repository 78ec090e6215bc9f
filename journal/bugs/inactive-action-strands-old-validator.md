# A block with an action of a later version stranded validators of the earlier release

**Found by** a model, as a lead from reading the code.

**Symptom.** On a chain at version 4, a faulty leader put a `ConfirmHandover` into its block, and three upgraded validators finalized it.
The fourth ran release 0.4.0, and stayed at the previous height without a warning. When the faulty one stopped, the chain halted.
The run used a build that proposed no activation, in place of a faulty validator that withholds its vote from those.

**Cause.** A vote checked only signatures, because the ledger refuses an inactive action. The earlier release cannot decode it.

**Fix.** A validator votes for a block only if the version after its ancestors has all of its actions. In the same run, the old validator
then kept up and the chain continued. Under version 3 the mempool also drops peers' watermarks, which a lagging leader would include unchecked.

A quorum that supports the later version can still activate it (U3). The old validators then exit and name the remedy.

**Cost.** Such a block costs a view timeout, like any invalid one.

**Tests.** `a_block_with_an_action_of_a_later_version_gets_no_vote_until_an_ancestor_activates_it` and
`a_lagging_leader_proposes_no_watermark_under_version_3`.
