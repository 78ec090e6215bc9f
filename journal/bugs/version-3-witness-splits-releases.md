# One refutation stopped settlement while releases were mixed

- **Found by:** The tester of operators' tools, a model.
- **Symptom:** With 2 of 4 validators upgraded, a refutation with a witness of machine version 3 entered every new proposal. Release 0.4.0 could not decode
  them and muted their senders, so no window closed.
- **Cause:** An action's minimum protocol version covered the witness of `Prove`, but not that of `Refute`. No other action holds a witness.
- **Fix:** Such a refutation needs protocol version 5.
- **Test:** `a_refutation_with_a_witness_of_machine_version_3_needs_protocol_version_5`.
