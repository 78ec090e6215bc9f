# A badly encoded result was reported as stored

**Found by** the tester of known limits, a model. The documents admitted it.

**Symptom.** In a batch without a verifier, an executor committed to wrong shards of the right result. `batch wait --results` succeeded
and `job show` said `stored`, but no result could be downloaded.

**Cause.** A holder checks its shard against the commitment, and nobody checked the commitment against the result. With a verifier,
a reader waits for that verifier's encoding.

**Fix.** For a batch without a verifier, `batch wait --results` downloads each stored result, encodes it again and compares the commitment.
A result that fails, or that four attempts cannot download, counts as missing. `job show` does the same for its job, and says
`not stored: the shards do not encode the result`. Decoding alone would pass an encoding of which only some shards are wrong.

**Replaced.** The ledger still paid the fee, and the monitor's gauge counted the result as stored. Validators now [check such encodings](../true-storage-count.md).

**Rejected.**

- Having f+1 validators decode each result before its fee is paid. At 100 validators it multiplies the night's traffic by 12.
- Paying the verifier if its stored encoding differs from the executor's. With that rule `a_badly_encoded_result_earns_no_fee` passed.
  But the ledger sees the same transactions if the verifier's encoding is the bad one, so a verifier could take every honest fee.
  A fix needs validators to decode both encodings and attest the right one.

**Cost.** For such a batch, the wait downloads all results once, and needs to reach f+1 validators.

**Test.** `a_result_without_a_verifier_counts_as_stored_only_if_it_decodes`.
