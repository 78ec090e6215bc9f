# Another account's executor moved a batch to machine version 2

- **Found by:** The tester of models, a model.
- **Symptom:** Once a 0.4.0 executor of another owner had registered, a model that reopens stdin paid 0.00 for 9,000.00, verified. Nothing showed the version.
- **Cause:** The client chose the version by a majority of declared cores, which any account can register.
- **Fix:** The version is the chain's latest, or the owner's `--machine-version`. The plan shows it and warns of version 2, as does Python's `submit_batch`.
  Counting only the executors that serve the owner was rejected, because any executor can list any owner.
- **Cost:** After the switch, an owner whose executors or verifiers all run 0.4.0 needs the option. A partly upgraded pool works with its upgraded cores only.
- **Test:** `no_registration_moves_a_batch_to_version_2`.
