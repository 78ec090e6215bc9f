# An export omitted a release that another machine had confirmed

- **Found by:** The tester of the payment fixes, a model.
- **Symptom:** With one validator 0.7 s behind, 5 to 7 of 36 exports exited with 0 without the released job. Release 0.4.0 omitted none.
- **Cause:** A run of protocol version 5 ends at `observed_height`, which came from reads that may be 10 blocks old.
- **Fix:** The export of a new run saves an empty transaction first, and reads at or after its receipt.
- **Cost:** One more transaction and its fee per new run, even if a local check then refuses the run. A preview saves nothing and can be stale.
- **Test:** `a_run_covers_a_release_that_a_stale_state_lacks`.
