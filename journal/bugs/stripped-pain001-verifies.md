# A pain.001 file without its SEPA elements matched the evidence

- **Found by:** The tester of clients and connectors, a model.
- **Symptom:** `evidence verify` accepted a file from which the service level, charge bearer and addresses were deleted.
- **Cause:** The file itself selected the profile of release 0.3.0.
- **Fix:** Only a run of protocol version 3 may have that profile.
- **Cost:** None.
- **Test:** `pain001_of_release_0_3_0_reconciles`.
