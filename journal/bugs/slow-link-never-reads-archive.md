# An archived batch could not be read on a slow link

**Found by** a model that tested the core.

**Symptom.** At 2 Mbit/s, `batch report` failed after 250 s with `page ... of the archive was not served`.

**Cause.** Each slow page was requested from one more validator every second. The copies shared the link, and all timed out.

**Fix.** The [transfer budget](../transfer-budget.md). A report of 9.4 MB then took 40 s and 9.5 MB.

**Test.** `downloads_on_a_link_whose_rate_falls_end_with_little_overhead_and_prompt_polls`.
