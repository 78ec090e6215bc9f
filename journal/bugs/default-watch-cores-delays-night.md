# The default `watch_cores` delayed a night by days (K19)

**Found by** a model, from the formulas of the sizing page.

**Symptom.** On a chain made by the documented ceremony, 40,000 jobs of 20 minutes could not be final for 8.7 days. `batch submit` printed the
finish among other lines and escrowed the limits, and Python printed nothing. No rule change shortens the window of an admitted job.

**Cause.** The default of 64 cores suits no production chain, and nothing asked for a choice. A higher default would shorten windows below what a
smaller watcher needs (P5), so only the operators can choose it.

**Fix.** `genesis create` refuses a production chain without `--parameter watch_cores=N`. A rehearsal whose validators all have loopback addresses
gets a warning, as does each party's `genesis verify` of the default. A submission whose earliest close is over a day away stops before it spends
anything, and names `watch_cores`, the cap or the longest job. That also covers a chain that got the default by an upgrade.

**Cost.** Both commands can need one more option. Python plans every batch before it submits it, as the command does.

**Tests.** `a_batch_that_cannot_close_within_a_day_needs_a_confirmation`, the same in Python, and the ceremony in `validator_set.rs`.
