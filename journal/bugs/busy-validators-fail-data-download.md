# One 503 from each validator failed the download of a data file

- **Found by:** A model, as a lead that a test confirmed.
- **Symptom:** `fetch_data` returned `MissingChunk` for a stored file when each validator was busy once. That fails `evidence export` and the
  recomputation of `result get`, and makes a worker discard the chunks that it has.
- **Cause:** Only the search among further holders waited for busy validators. A client with every validator's URL, the default, has no such search.
- **Fix:** Without further holders, the first search waits for up to 20 s per chunk, as that of a result does.
- **Rejected:** Always waiting in the first search. One busy configured validator would delay every chunk although other holders are idle.
- **Cost:** A chunk that nobody serves is reported 20 s later if a validator replies 503.
- **Test:** `a_data_file_is_downloaded_after_every_validator_was_busy`.
