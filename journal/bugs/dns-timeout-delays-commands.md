# One silent name delayed every command by 10 to 28 s

**Found by** the tester of reported faults, a model.

**Symptom.** With one validator's name timing out, commands printed their answer and then took up to 28 s to exit.

**Cause.** Dropping a runtime waits for its blocking tasks, and the HTTP client ran `getaddrinfo` as one. A validator's query of
`bootstrap_urls` had the same wait.

**Fix.** That of [dns-timeouts-halt-chain](dns-timeouts-halt-chain.md): lookups run on threads for which nothing waits.

**Cost.** None.

**Test.** `name_lookups_use_no_blocking_thread_of_the_runtime` in `client`.
