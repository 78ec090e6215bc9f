# `policy show 17` added beneficiary 17 and another customer's policy 17

**Found by** a model that tested the clients.

**Symptom.** The statement owed 1,000.00 to a customer who was owed 100.00.

**Cause.** The reference matched either column.

**Fix.** A reference is refused if each reading has a job that the other lacks. `beneficiary:17` and `policy:17` select one.

**Test.** `a_reference_that_names_a_beneficiary_and_another_policy_must_say_which`.
