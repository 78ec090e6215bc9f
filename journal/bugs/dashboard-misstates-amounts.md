# The dashboard misstated cut, corrected and recovered amounts

**Found by** a model that tested the dashboard in a browser.

**Symptom.** It understated what limits had cut by 60%, showed a correction's whole payout as due, and recovered money as paid. A conflict had a green verdict, and *Nights* was green for an overdue export.

**Cause.** Each job counted once, in its state, although `payment list` splits a payout into four columns. A payment counted in full whatever was kept.

**Fix.** Totals, filters and rows use those columns. The part of a payment that was not kept counts as returned. A conflict blocks the batch. *Nights* reads no payments, so it is never green. Unsettled jobs have their limits, and the list of payments is not clipped.

The other faults of that report are in [dashboard-omits-corrections](dashboard-omits-corrections.md).

**Test.** `each_total_and_row_has_the_amounts_of_the_commands`.
