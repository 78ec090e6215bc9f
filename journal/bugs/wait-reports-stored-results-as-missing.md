# `batch wait --results` reported intact results as missing

**Found by** the tester of upgrades, a model. A 6 s outage during the downloads of a batch without a verifier made 32 of 60 results "missing".
With one entry in `validator_urls`, all were.

**Cause.** The check for bad encodings counted any failed download as a missing result, and asked only the configured validators.

**Fix.** Too few shards count only if every holder has replied. Otherwise it is an outage, which the wait outlasts without downloading a decoded
result again. A download that the configured validators cannot complete also asks the other holders.

**Cost.** The wait for a lost result lasts while a holder is unreachable, until `--timeout` or the result's expiry.

**Test.** `results::unconfigured_and_unreachable_holders_make_no_result_missing`.
