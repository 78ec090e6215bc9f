# `result get` asked only `validator_urls` for shards

**Found by** the tester of the clients, a model. The cause, fix and test are those of
[wait-reports-stored-results-as-missing](wait-reports-stored-results-as-missing.md).
