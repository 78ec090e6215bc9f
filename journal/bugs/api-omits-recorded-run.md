# The JSON API replied that no payment was rejected while it read them

**Found by** a model that tested the clients.

**Symptom.** After 8 s of a slow lookup, `jobs?bank=rejected` had status 200 and no match.

**Cause.** Every request got the preliminary snapshot, whose absent payments became empty lists.

**Fix.** Only the page, which marks such jobs, asks for that snapshot. A program gets the last complete one or status 503, and so does any filter by payment. A program may now get 503 where it got jobs as `unexported`.

**Test.** `a_pending_lookup_shows_its_jobs_as_unexported`.
