# Behind a proxy with the documented body limit, large results were never stored

**Found by** a model that tested the setups of public reports.

**Symptom.** With nginx limited to the guide's 4 MiB, results of 9 MB and 32 MiB were refused with status 413, which no node logged.

**Cause.** The guide gave the limit of queries. A shard or result is one request of up to 34 MiB.

**Fix.** The guide gives the limit of all endpoints, `MAX_BODY_BYTES`, and a test reads the figure from the guide.
Uploads in parts of 4 MiB were rejected: a validator can check only a whole shard, so it would hold anyone's unverified parts between requests.

**Cost.** Operators with a proxy must raise its limit. A result that was refused can be recomputed.

**Test.** `the_largest_result_is_stored_behind_a_proxy_with_the_documented_body_limit`.
