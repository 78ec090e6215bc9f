# A scale in a heading was ignored outside UTF-8

**Found by** the tester of clients' requests, a model.

**Symptom.** Under `limit (千円)` in Shift-JIS, 9 thousand capped a payout at 9.00. `step_limit (百万)` lost its scale even in UTF-8, and `limit ($)` passed on a EUR chain.

**Cause.** The heading was decoded lossily, only `limit` was checked, and a currency sign counted as punctuation.

**Fix.** Every quantity column is checked. Outside UTF-8, its heading may add only no-break spaces and one currency sign to ASCII. The sign of `limit` must be that of the chain's currency.

**Cost.** Other legacy punctuation in such a heading, such as a dash, is refused. `batch run-local` has no chain, so it does not check the sign.

**Test.** `a_scale_is_refused_in_every_encoding_and_quantity_column`, `the_heading_of_the_limit_has_no_sign_of_another_currency`.
