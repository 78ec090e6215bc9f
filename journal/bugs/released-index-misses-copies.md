# A respelled copy of a night of 0.6.0 was paid again

- **Found by:** The model that wrote the check for copies.
- **Symptom:** A night with `0070` was paid again under another event with `70`, and so was a copy of a lower correction.
- **Cause:** Those runs have only the spelled key, and such corrections none.
- **Fix:** An export [compares the jobs of those batches](../duplicate-checks.md#runs-of-earlier-releases), and looks up each padding of a number. The comparison is bounded, which leaves `released-index-misses-distant-copies`.
- **Cost:** One index row for each run, and 8 bytes for each of its groups. On an upgraded chain, a read of up to 400,000 jobs of batches with the same data, and as many of corrections.
- **Test:** `a_respelled_copy_of_a_run_of_release_0_6_0_stops` and `a_copy_of_a_correction_that_release_0_6_0_did_not_index_stops`.
