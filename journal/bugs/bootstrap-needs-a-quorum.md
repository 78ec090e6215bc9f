# `bootstrap_urls` worked only while the chain had a quorum

**Found by** the tester of consensus, a model.

**Symptom.** An added validator that the quorum needed reported that its keys were not in the set, and the chain stayed halted.

**Cause.** It fetched set changes only as a side effect of a query, which restarted validators refuse without a quorum, and only once.

**Fix.** It requests `/v1/validator-changes` directly, at the start and then every 5 s while it does not vote.

**Cost.** A removed validator that is left running keeps polling those URLs.

**Test.** `changes_are_fetched_after_the_start_from_a_url_that_answers_no_query`.
