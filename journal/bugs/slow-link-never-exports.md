# A large export never finished at 10 Mbit/s

**Found by** a model that tested the clients.

**Symptom.** Every read of `payment export` timed out.

**Cause.** Hedged reads shared the link until all reached a fixed timeout.

**Fix.** The timeout restarts while replies arrive at 4 KiB/s, and failed validators are then asked again.

**Cost, and what remains.** Reads are still hedged, so that a slow Byzantine reply cannot delay a watcher. If no other validator answers, such a reply delays the error until it ends.

**Test.** `slow_links::a_reply_that_is_arriving_outlasts_the_timeout`.
