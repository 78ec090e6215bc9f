# A change of the number of validators moved an execution fee

- **Found by:** The tester of settlement, a model. Release 0.4.0 has it.
- **Symptom:** An executor died between its claims and its uploads, and the set shrank from 5 to 4. The verifier stored the results (R8).
  The fees stayed unpaid for the whole retention, and then went to the verifier. A verifier that was the only candidate lost its fee to the owner.
- **Cause:** The verifier's new commitment has another shard count, so it is another encoding, and the fee waited for the executor's.
  The deletion of the verifier's old encoding also reviewed the fee before the new one existed.
- **Fix:** Under protocol version 5, a candidate's stored encoding with another shard count releases the fee to the first candidate, if both counts
  are sizes of sets since the pending encoding's claim (R4). A replacement reviews the fee only once the new encoding exists.
- **Rejected:** Letting the watcher encode with the pending encoding's shard count. The executor would choose that count, and an encoding
  for another set can need more acknowledgements (R2).
- **Cost:** Around such a change, an executor that commits to a wrong root and withholds is paid too, because the ledger cannot compare the two roots.
- **Test:** `an_executor_keeps_its_fee_if_the_verifier_uploads_for_another_set`, `a_verifier_keeps_its_fee_if_it_replaces_its_encoding`.
