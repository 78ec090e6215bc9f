# Without a quorum during the indexing, a recorded run had no file

**Found by** a model that tested migrations.

**Symptom.** `payment list`, `evidence export` and the repetition of a run failed with `no quorum`. No release has it.

**Cause.** The fix of [indexing-shows-duplicates-payable](indexing-shows-duplicates-payable.md) made every lookup wait for the index.

**Fix.** A repetition does not wait. Lists and evidence wait only with a quorum. A job that needs the index is then `unexported`. Previews and decisions still require the index.

**Cost.** Without a quorum, lists and evidence first wait for the client's timeout. An export's summary has the new `unexported_count`.

**Test.** `payments_are_readable_without_a_quorum_while_earlier_runs_are_indexed`.
