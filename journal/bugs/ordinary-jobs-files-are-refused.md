# A summary sheet and the heading `Limit in €` were refused

**Found by** a model that tested payments and clients.

**Symptom.** A pivot sheet of `payer,limit` was a second table, and `Limit in €` was a missing column.

**Cause.** Any sheet with one required column was a candidate. `in` was known only before a code.

**Fix.** A sheet with one required column and no unknown one yields to any other. At first any with one required column did, and a model that tested the fix lost a sheet of `Claim,Insured,limit,input`. `in` may precede a sign, which must be the chain's.

**Not changed.** `period` without `aggregate_limit` still needs `--ignore-column`: it may be a model's return period. The guide had omitted that. A second sheet with `beneficiary` and `limit` is still refused, because it may hold jobs.

**Test.** `exactly_one_visible_sheet_has_the_header` and `the_heading_of_an_amount_may_name_the_currency_of_the_chain`.
