# New root certificates cut off running workers

**Found by** a model that tested the operator's tools.

**Symptom.** Workers refused renewed certificates until they were restarted.

**Cause.** The roots were loaded once.

**Fix.** A failed HTTPS connection loads them again, at most every 5 s.

**Cost, and what remains.** Each load drops the idle connections, also when a validator is only down.

**Test.** The end of `https::night_settles_over_https_and_an_unverified_validator_is_refused`.
