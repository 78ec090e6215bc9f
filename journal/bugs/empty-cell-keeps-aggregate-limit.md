# An empty cell kept the limit that it was to remove

- **Found by:** A model that tested the clients.
- **Symptom:** A correction paid nothing of 300.00, with status 0.
- **Cause:** A job stores an empty cell like an absent column, which inherits.
- **Fix:** A new batch refuses such a cell. A stored limit without a bound would change the digest of recorded files.
- **Cost:** A submission reads the jobs of its event's earlier batches.
- **Test:** `an_empty_cell_does_not_inherit_an_aggregate_limit`.
