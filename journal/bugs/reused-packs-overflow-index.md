# Reused packs made a dataset's index exceed its limit

**Found by** a model that tested the core.

**How it showed.** The fifth upload of 200,000 files, of which some changed each time, paid for its packs and was then refused. So was every retry.

**Cause.** One chunk sufficed to reuse a pack, and the index lists all 64. Nothing compared the plan with `MAX_INDEX_BYTES`.

**Fix.** While the index could exceed the limit, the plan packs the chunks of the sparsest pack again.

**Cost.** Such an upload sends some unchanged files.

**Test.** `sparse_packs_are_uploaded_again_only_if_the_index_would_exceed_its_limit`.
