# Without temporary space a large result was never uploaded

**Found by** the tester of workers, a model.

**Symptom.** The worker recomputed it for ever, and could not drain.

**Cause.** The recomputed bytes passed only through the cache, which dropped them when its write failed.

**Fix.** The upload attempt owns the recomputed bytes, with the permit of the recomputation.

**Cost.** Without `TMPDIR` such a result is computed again for its size, and for each attempt.

**Test.** `a_recomputed_result_outlives_its_cache_entry`.
