# Evidence refuses the file of 0.3.0 for an interrupted export

- **Found by:** The tester of export tickets and late closes, a model.
- **Symptom:** On a yen chain of version 3, an export is killed between its unit and its run. Release 0.3.0 repeats the run id, and no option verifies its file.
- **Cause:** Since [interrupted-export-verifies-unconverted](interrupted-export-verifies-unconverted.md), the unit precedes the run, and a run does not name the release that recorded it.
- **Still open:** An export that is killed just after its run leaves the same rows, and its unconverted file must be refused.
  The ticket does not separate the cases, because it precedes the run too.
- **Possible fix, not tried:** Only the run's `timestamp_s` can differ. Each attempt could first record its timestamp in another transfer, which evidence
  would have to prove. A repetition within the same second would still be refused.
- **Rejected:** Recording the unit after the run again. Evidence would then accept wrong amounts after one interruption, with one release.
- **Test:** `evidence_accepts_the_file_of_release_0_3_0_after_an_interrupted_export` is expected to fail.
