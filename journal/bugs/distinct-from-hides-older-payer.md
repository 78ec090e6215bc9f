# A true `--distinct-from` paid an event twice

- **Found by:** The tester of corrections, a model.
- **Symptom:** A flood and then a storm paid without names. Naming the flood's retry needed only `--distinct-from storm`, and the retry paid again.
- **Cause:** The index has only the newest payer without a name, but a statement about it covers all older ones.
- **Failed attempt:** [A sentence in the error](declaration-misses-payers.md), which did not name the older payer.
- **Fix:** The declaration reads each older batch that has a run and no name, and lists every payer.
- **Cost:** An owner whose job ids repeat must pass each night from before the upgrade, and the refusal that lists them reads their jobs.
  `batch submit --event` needs neither.
- **Tests:** `a_first_name_lists_every_older_payer_without_a_name`, and the random histories of `Scenario::UnnamedPayers`.
  With an exact copy as a second job, both passed without the fix.
