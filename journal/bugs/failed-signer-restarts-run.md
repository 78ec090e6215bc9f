# Open: an export whose external signer fails starts its run again

**Found by** a model that fixed the [slow signer](slow-signer-expires-transactions.md). A run of 400,000 payments takes 782 signatures, and a repetition takes them all again.

**Cause.** A new export discards the pending run, and sends its own.

**Not fixed.** Adding the missing chunks is safe only if both exports cut the same keys into the same chunks. The header proves the payments, but not the keys,
which depend on the release and on what has settled since. A lost key would let a copy of the night be paid. A digest of the keys in the header would allow it, and changes the protocol.

**Test.** `repeated_exports_record_a_run_with_a_signer_that_keeps_failing`, expected to fail.
