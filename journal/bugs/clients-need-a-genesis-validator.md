# One crash failed every command once only one validator of the genesis remained

**Found by** the tester of operators' tools, a model.

**Symptom.** After three of four validators were replaced, the fourth crashed. Blocks continued, but `payment export` reached no validator.

**Cause.** Each process started from the URLs of the genesis. The height file held the set's index, but not its URLs.

**Fix.** A client starts from the [certified changes that it has stored](retired-keys-forge-validator-changes.md), and so from the latest
set's URLs.

**Limit.** A client without a height file still needs a running validator at a URL of the genesis, or `validator_urls`.

**Test.** `a_restarted_client_needs_no_url_of_the_genesis`.
