# Validators could not replay a job with data while no validator of the genesis ran

**Found by** a model that tested the validators.

**Symptom.** Three of four validators were replaced and the fourth crashed. A disputed job with a data file never settled.

**Cause.** The client that downloads a replay's data knew only the genesis's URLs, and was too seldom used to learn others. The client that relays start states had the same fault.

**Fix.** The node keeps every client that `Node::create_client` returns, and passes it the validator set after each block. No caller has to remember that.

**Test.** `replays_enrolments_and_preflights_need_no_validator_of_the_genesis`.
