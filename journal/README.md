# Design journal

One entry per decision: the problem, each option with its numbers, the wrong guesses and the choice. An entry describes
the code of its day; [the docs](../README.md#documentation) describe today's. † marks a design that protocol version 4 replaced.

[bugs/](bugs) has one entry per bug.

## The night

- [Where the time of the brief's night goes](brief-night.md)
- [The tail of an attacked night](night-tail.md)
- [The catastrophe's benchmark, and preemption](catastrophe.md)
- [The catastrophe with 100 validators](catastrophe-at-scale.md)
- [Where the catastrophe's time goes](where-the-time-goes.md)
- [Where the catastrophe's seconds go](night-accounting.md)
- [Leases that wide workers prefetch](wide-prefetch.md)
- [The night on separate machines](night-at-scale.md)
- [The roofline of a night](night-roofline.md)
- [The baseline and the night benchmark](baseline.md)
- [The speed changes of 0.7.0 on one machine](speed-comparison.md)
- [Release 0.6.0 against 0.5.0 and the baseline](release-comparison.md)
- [Why the attacked night collapsed](attacked-night.md)
- [The cost of a tiny job](tiny-job-cost.md)
- [The cost of a job under protocol version 4](job-cost.md)
- [Why a job cost more in a large batch](linear-cost.md)
- [The order and pace of a submission](submission-order.md)
- [Latency, and leaders whose execution lags](latency.md)
- [Which load controls are needed](load-controls.md)
- [The block pipeline, and the start and end of a night](block-pipeline.md)

## Protocol

- [The settlement protocol](protocol.md)
- [One rule set, and a frozen copy of the others](one-rule-set.md)
- [Migrating a released chain to one rule set](migration.md)
- [Protocol version 7 on the rows of version 6](protocol-7.md)
- [The schemas of jobs, payments and the archive](schemas.md)
- [The archive](archive.md)
- [Watermarks instead of drained bits](watermarks.md)
- [Groups of claims](claim-groups.md)
- [Priorities](priorities.md)
- [Leases without fines](leases-without-fines.md)
- [What a conviction costs an executor](convicted-executors.md)
- [The end of a night](checking-order.md)
- [The cores of late leases, and the search of a queue](late-leases.md)
- [What a job may wait for](waiting-jobs.md)
- [Scheduling and windows of version 4](scheduling.md)
- [The cheapest ways to stall a payout or fine a worker](cheapest-stalls.md)
- [Leasing: prefetch against stragglers](protocol-scheduler.md) †
- [Measuring the rate that a batch declares](declared-rates.md)
- [Cancellation, transfers and the price of a replay](escrow-and-prices.md)
- [Ledger money and bank money](money-supply.md)
- [Changing the validator set](validator-changes.md)
- [A follower](follower.md)
- [Changing the rules of a running chain](upgrades.md)

## Disputes

- [Games outside blocks](games-outside-blocks.md)
- [Bursts of games](game-bursts.md)
- [The cost of defending against a flood](flood-defense.md)
- [The cost of a silent storm](silent-storm.md)
- [Ranking a storm's replays by time](storm-ranks.md)
- [Where an ordinary job waits in a storm](storm-latency.md)
- [Replays outside the validator's process](replay-isolation.md)
- [A watcher that is not a verifier](independent-watcher.md)
- [What an independent watcher can protect](watcher-reserves.md)
- [One queue of challenges for each validator](challenge-queue.md)
- [A job whose only challenge is void](void-challenges.md)
- [The order of a storm's replays](storm-order.md)
- [Large storms](large-storms.md) †
- [Ordinary jobs beside a playing storm](storm-throttle.md) †
- [The time per move](turn-hints.md) †

## Payments and inputs

- [Exactly-once payment export](payments.md)
- [One payment per job across batches](duplicate-payments.md)
- [The index of paid jobs says who has paid, not only that someone has](duplicate-checks.md)
- [One balance per key and beneficiary](payment-balance.md)
- [One account for each policy](policy-account.md)
- [Limits of payments, tables and events that remain](remaining-payment-limits.md)
- [Which payouts are valid](payout-validity.md)
- [A job as a command line](command-lines.md)
- [Machine version 4: rules in the machine instead of the compiler](machine-4.md)
- [Absent and rewritten inputs](absent-inputs.md)
- [Rules for jobs files](jobs-file-rules.md)
- [A table's cell is exact or refused](exact-tables.md)
- [The payment log](payment-log.md)
- [The bank's replies](bank-replies.md)
- [The speed of an export](export-speed.md)
- [Aggregate limits and the statement of a policy](policies.md)
- [The nightly command, and the files of a run](nightly-command.md)
- [Where `settle` waits for an outage](outages.md)
- [How a bulk write avoids raising its own fee](fee-pacing.md)
- [A receipt for one payout](receipts.md)
- [Enrolment keys](enrolment.md)
- [Account keys and approvals](account-keys.md)
- [Payment files that a bank executes](bank-files.md)
- [Minor units of a currency](currencies.md)
- [Evidence bundles and the dashboard](audit.md)
- [Certified times in the dashboard](dashboard-times.md)
- [Accounts by night, the JSON API and events](views-and-events.md)

## Consensus and mempool

- [The consensus library](consensus-library.md)
- [What an idle chain and idle workers cost](idle-cost.md)
- [The voting guard](voting-guard.md)
- [The gap between blocks with f validators killed](failover.md)
- [Starting a network on an overloaded machine](slow-start.md)
- [Clocks](clocks.md)
- [Relaying large blocks](block-relay.md)
- [One dialer for each pair of validators](peer-connections.md)
- [The mempool and its drained bits](mempool.md)
- [Transaction dissemination](transaction-dissemination.md)
- [What a transaction can cost](transaction-costs.md)

## State

- [The state tree and its storage](state-tree.md)
- [Wide nodes in the state tree](wide-nodes.md)
- [The cost of executing a block](block-execution.md)
- [The cost of applying a block](protocol-throughput.md)
- [State sync](state-sync.md)
- [Recovery after a failed sync](failed-syncs.md)
- [Disk syncs per block](block-syncs.md)
- [A validator's memory over seven nights](validator-memory.md)

## Results

- [Storing results](results.md)
- [Storing and fetching datasets](datasets.md)
- [Moving a night's results](result-transfer.md)
- [One rule for results](result-deadlines.md)
- [Making "stored" true](true-storage-count.md)
- [Results that nobody owed](result-runs.md) †
- [The upload deadline](upload-deadline.md) †

## Machine and engine

- [The machine: instruction set, layout and state hash](machine.md)
- [Machine version 2: floating point, system calls and compatibility](machine-2.md)
- [System calls for stock programs](runtime.md)
- [Machine 5: the runtime against qemu-user](machine-5.md)
- [File times and the clock share one counter](file-times.md)
- [Translating RV64IM to x86-64](engine-translator.md)
- [Redesigning the translator around trees](engine-trees.md)
- [Proving each translation](engine-equivalence.md)
- [Budgets for the translator](translator-budgets.md)
- [Translating floating point](engine-floating-point.md)
- [Real models on the warm engine](engine-real-models.md)
- [Hashes and snapshots](engine-commitments.md)
- [The translator's warm-up, and its remaining headroom](engine-warm-up.md)
- [The first job of a large program, and a job's fixed cost](engine-patches.md)
- [Prefetching for scattered accesses](engine-prefetching.md)

## Workers and clients

- [The worker daemon](worker.md)
- [The workers' roofline in a night](worker-roofline.md)
- [Workers that share cores](shared-cores.md)
- [Permits for leases follow the pool's order](lease-permits.md)
- [The verifying client](client.md)
- [The round trips of a night](read-cache.md)
- [One transfer budget for each direction](transfer-budget.md)
- [Limits of workers that stay](admitted-worker-limits.md)
- [Limits that no change can remove](inherent-limits.md)
- [Serving readers](serving-readers.md)
- [TLS for the API](https.md)
- [Authenticated connections](authenticated-connections.md)
- [The Python package and the OpenAPI document](python.md)
- [A verifier's bond](verifier-bond.md)

## Testing

- [The independent check](independent-check.md)
- [An independent model of what is owed](payment-model.md)
- [The earlier bug reports under protocol version 6](old-bugs.md)
- [The time of CI](ci-time.md)
- [Fuzzing, and assumptions about libraries](fuzzing-and-libraries.md)
- [How often the simulation exposes a planted bug](simulation-sensitivity.md)
