# A validator's idle replay processes kept 5 GiB

**Found by** a model that measured [20 owners with the largest inputs](../lease-permits.md#measured).

**Symptom.** The replay processes of a validator peaked at 5.0 GiB, although at most three of them ran at a time.

**Cause.** Eight idle processes kept their programs and data files for 10 s, and no document counted them.

**Fix.** They keep 2 GiB of those at most, and [sizing](../../docs/guides/sizing.md#machines) has that term.

**Test.** `idle_processes_are_limited_by_their_number_and_their_inputs` covers the rule only.
