# A watcher's reserve omitted transaction fees

**Found by** the tester of the watcher's fixes, a model.

**Symptom.** A watcher extended honest jobs down to its reserve of 116.80. It could then pay only 15 of a lie's 16 extensions, and the lie became final.

**Cause.** The reserve and the planned extensions counted only prices.

**Fix.** Each extension also counts the fee of 1 KiB in the `challenge` lane, with its current surcharge.

**Cost.** One more row per plan. A surcharge that starts after the balance has reached the reserve is not covered.

**Test.** `unexecuted_jobs_leave_the_extensions_of_a_later_lie_and_their_fees`, on random cases.
