# The dashboard did not show that a paid job has a correction

**Found by** a model that tested the dashboard in a browser.

**Symptom.** The original read "paid by the bank" without a mark, and no page said that one batch corrects another. With its server stopped, the page kept "4 of 4 healthy". `istanbul` did not find `İstanbul-1`.

**Cause.** The snapshot had the whole event, but showed only its own batch. A failed refresh left the old health. The lower case of İ has a combining dot.

**Fix.** A job's panel lists the jobs with its id in the event's other batches, and a correction's page names its original. A failed refresh clears the health. The search drops that dot.

**Not changed.** Typing a search drops the payment filter, so that a job is found in any state. An existing browser test requires that, and failed when the filter was kept.
The age on *Nights* is that of the reply, beside the banner for a lost quorum.

**Tests.** `a_corrected_job_names_its_correction`, `the_page_links_corrections_and_forgets_outdated_health` and `a_dotted_capital_i_matches_a_plain_one`.
