# A repeated export made a sent file unverifiable

- **Found by:** The tester of sheets and declarations, a model. A regression of [evidence-without-unit-skips-check](evidence-without-unit-skips-check.md).
- **Symptom:** After the export of a yen run of 0.3.0 was repeated, no option verified its first file. A new empty file failed beside an empty run of 0.3.0.
- **Cause:** The repetition records a unit, which bound all files of the run. An empty file was matched to the first empty run.
- **Fix:** A repetition that records a run's first unit also records that the run is older, and evidence then accepts its unconverted file too.
  An empty file is matched to a run with its unit first.
- **Cost:** One more transfer. It caused [interrupted-export-verifies-unconverted](interrupted-export-verifies-unconverted.md).
- **Test:** `evidence_accepts_an_unconverted_file_from_before_a_repeated_export`.
