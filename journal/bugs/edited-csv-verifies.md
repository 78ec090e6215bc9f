# An edited CSV payment file matched

- **Found by:** The payments tester, a model.
- **Symptom:** A payment line inside `notice`, a name without an IBAN and a removed notice all verified.
- **Cause:** Those cells were never compared, and the notice came from the file.
- **Fix:** A CSV file is written again and compared line by line, like pain.001. The notice follows from the genesis;
  only a run of protocol version 3 may lack it.
- **Cost:** A file with reordered rows no longer matches.
- **Test:** `a_csv_file_reconciles_only_as_the_export_writes_it`.
