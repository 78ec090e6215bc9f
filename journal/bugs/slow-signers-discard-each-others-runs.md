# Two exports with slow signers discarded each other's runs

**Found by** a model that tested the fix of the [slow signer](slow-signer-expires-transactions.md). Two nights of one account, at 13 s a signature, used 61 signatures in 420 s and wrote no file.

**Cause.** A pending run counted as abandoned after 40 blocks without a chunk, which is less than one signature may take.

**Fix.** An export that finds another's pending run after sending its own change knows that a second exporter is alive, and waits for the signer's timeout too.
Always waiting that long would delay each repetition after a crash by two minutes.

**Cost.** A slow export can still lose its run once to each other command. **Test.** `an_export_that_has_lost_its_run_waits_for_the_other_exporters_signer`.
A first test with two exports in one process proved nothing, because their signatures share one queue.
