# Bank details lost the columns `BIC code`, `Street name` and `Zip code`

**Found by** a model that tested payments and clients.

**Symptom.** The payment file lacked those values, without a message.

**Cause.** A heading whose last word is descriptive was ignored.

**Fix.** They stand in for an absent BIC, and complete an address that has a town and a country. As plain aliases they refused `BIC` beside `SWIFT code`, and a postcode alone, which a model that tested the fix found. A run of 0.6.0 is still reproduced without them. A refusal of every heading with such a word was rejected, because `Bank city` is ordinary and bank details have no `--ignore-column`.

**Test.** `common_headings_of_bank_details_are_read_except_for_a_run_of_release_0_6_0`.
