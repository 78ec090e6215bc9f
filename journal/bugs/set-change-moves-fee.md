# A change of the number of validators moved an execution fee

- **Found by:** The tester of settlement, a model. Release 0.4.0 has it.
- **Symptom:** An executor died between its claims and its uploads, and the set shrank from 5 to 4. The verifier stored the results (R8).
  The fees stayed unpaid for the whole retention, and then went to the verifier. A verifier that was the only candidate lost its fee to the owner.
- **Cause:** The verifier's new commitment has another shard count, so it is another encoding, and the fee waited for the executor's.
  The deletion of the verifier's old encoding also reviewed the fee before the new one existed.
- **Test:** `an_executor_keeps_its_fee_if_the_verifier_uploads_for_another_set`, `a_verifier_keeps_its_fee_if_it_replaces_its_encoding`.
