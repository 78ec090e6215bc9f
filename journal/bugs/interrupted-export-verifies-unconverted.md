# Evidence accepted two files of an interrupted yen export

**Found by** a model, while it fixed [an earlier bug](repeated-export-invalidates-sent-file.md).

**Symptom.** An export was interrupted after its run and repeated. Evidence accepted its file with 42 yen, and one with 0.42.

**Cause.** The unit was recorded after the run, so the run looked like one of release 0.3.0.

**Fix.** The unit is recorded after the checks and before the run.

**Cost.** After an interruption, the other unit needs `--replace-payout-unit` even if no run exists. It caused [early-unit-invalidates-old-file](early-unit-invalidates-old-file.md).

**Test.** `evidence_refuses_the_unconverted_file_of_an_interrupted_export`.
