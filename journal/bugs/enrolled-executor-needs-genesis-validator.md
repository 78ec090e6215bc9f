# A restarted enrolled executor needed a validator of the genesis

**Found by** a model that tested the operator's tools.

**Symptom.** It logged `cannot enrol yet` for good, although it had just run a job for the current set.

**Cause.** The enrolment built its own client options, without the worker's height file.

**Fix.** It uses the worker's options. So does `preflight`, if the height file exists.

**Test.** `replays_enrolments_and_preflights_need_no_validator_of_the_genesis`.
