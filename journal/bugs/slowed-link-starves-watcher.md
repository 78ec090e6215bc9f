# Lies on covered jobs became final once the watcher's link slowed

**Found by** a model that checked client histories. It was [known](downloads-starve-watcher-polls.md).

**Symptom.** After the downlink of `gerdt watch` had fallen to 400 kB/s, 12 of 16 covered jobs settled on a lie, without a warning.

**Cause.** The download window shrank only as slow downloads ended, and each of those asked further validators. They left the polls too small a share.

**Fix.** The [transfer budget](../transfer-budget.md) cancels the excess after a second. In the same experiment no lie settled.
A poll that takes half of a window is also reported as no protection, while it still runs.

**Tests.** `downloads_on_a_link_whose_rate_falls_end_with_little_overhead_and_prompt_polls` and `an_overdue_poll_is_reported_although_it_then_succeeds`.
The first replaces the expected failure `downloads_are_limited_on_a_link_that_was_fast`. That one counted the requests that start before any can be measured,
which only a client that is slow on a fast link could limit.
