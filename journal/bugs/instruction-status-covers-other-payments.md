# The status of a block of one payment was applied to its whole file

**Found by** a model that tested the clients.

**Symptom.** Under `PART`, a block with `RJCT` and one payment released all three once confirmed.

**Cause.** Each block's status covered the file, also with an unknown id or another count.

**Fix.** Under `PART` a block covers only its listed payments. With an unknown id or another `OrgnlNbOfTxs`, the rest is unmatched.

**Test.** `the_status_of_a_part_of_a_file_says_nothing_about_the_rest`.
