# One validator's false refusal stopped a worker

**Found by** the tester of the API, a model. The only configured validator refused a registration, and the worker exited with 1.

**Cause.** The threshold of f+1 refusals fell to the number of URLs, and the refusals had to agree only in kind, so a faulty validator chose their fields.

**Fix.** `NotAdmitted` needs f+1 identical refusals. Any other is an `UnconfirmedRefusal`, which only guides a retry or a verified read. The
worker's exit and the waiver of `validator-set approve --allow-data-loss` need a confirmed one. Waiting for identical refusals was rejected: honest
validators differ while a balance changes, and a client with one URL would wait for the transaction's expiry.

**Cost.** A worker with at most f `validator_urls` logs a true refusal and retries, where it used to exit.

**Tests.** `one_of_four_validators_cannot_stop_a_worker`, `writes::only_identical_refusals_from_f_plus_1_validators_are_confirmed`.
