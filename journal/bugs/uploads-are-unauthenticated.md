# Anyone's unused reservations delayed every upload

**Found by** the model that designed the offers, and listed as a limit.

**Symptom.** Offers without an upload delayed each other upload by 25 s.

**Cause.** All offers waited in one queue, and each could hold the whole capacity for 3 s.

**Fix.** The account that holds least is served first, and anonymous offers last. Another sender counts for no more than the served account holds, so it need not wait for that one's reservation.
An offer of a whole result, which no current client follows up at once, reserves nothing.

**Rejected.** A second capacity for anonymous offers leaves the attack to any account with `min_bond`. A capacity for each account bounds nothing with 1,000 accounts.

**Cost.** Beside a sender that holds all of it, up to one and a half times the capacity is admitted. k hostile accounts leave an honest one 1/(k+1).

**Test.** `unused_reservations_leave_another_account_half_of_the_capacity`.
