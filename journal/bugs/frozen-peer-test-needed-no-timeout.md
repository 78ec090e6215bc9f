# The test of block requests to frozen peers passed without needing a timeout

- **Symptom:** When the chain id changed, `block_requests_to_frozen_peers_are_repeated_within_seconds` caught up in 1,882 ms, below its lower bound of 2,000.
- **Cause:** The test was wrong. The bound stood for "a request has timed out". But a validator asks for many blocks of random peers, and the live one can supply all of them first.
- **Wrong guesses:** That a request had been sent just before the freeze, and that another choice of the live peer would force a timeout. A counter showed none before the catch-up for all three choices.
- **Fix:** The test keeps its seed and upper bound, and waits for a counted timeout. A second test freezes every peer and restarts one, so that only a repeated request can succeed.
- **Planted bug:** If a timeout does not end the library's request, only the second test fails.
