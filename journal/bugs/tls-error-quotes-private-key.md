# The error for a malformed TLS key contained the key

**Found by** a model that tested the operator's tools.

**How it showed.** For a PEM key without line breaks, the validator logged the whole key as decimal bytes.

**Cause.** The library's syntax errors hold the offending line.

**Fix.** A fixed message replaces them, for the key file and the certificate file.

**Cost.** The message does not say which syntax error it was.

**Test.** `night_settles_over_https_and_an_unverified_validator_is_refused`.
