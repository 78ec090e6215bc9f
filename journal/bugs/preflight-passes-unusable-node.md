# `preflight` passed an expired certificate, a worker before the activation, and a watcher without its fee

**Found by** a model that tested upgrades and the operator's tools.

**Symptom.** Every check was `ok`, and the node then served nobody, or exited.

**Cause.** `tls` compared only the key. No check read the active protocol version. `account` omitted the registration's fee.

**Fix.** `tls` checks the certificate's period, `membership` its host, and a worker's new check `protocol` the version. `account` adds the fee.

**Test.** `commands_use_the_changed_fee_and_bond`, `night_settles_over_https_and_an_unverified_validator_is_refused`, and `a_worker_fails_before_the_activation_of_its_protocol`. The latter covers only the check, because a chain of the new binary activates by itself; the finder's script covered the command.
