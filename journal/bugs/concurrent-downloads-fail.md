# Concurrent downloads of a stored result failed

- **Found by:** The validators tester, a model. Release 0.4.0 has it too.
- **Symptom:** About half of 24 concurrent downloads of a 33 MB result ended with "the validators served 0 valid shards".
- **Cause:** A validator replies 503 while its memory for downloads is in use, and the client asked each one only once.
- **Fix:** A client asks the busy holders again, after a random delay, for 20 s. Repairs already repeat their downloads.
- **Cost:** A download from validators that are not ready fails 20 s later. It still fails if the overload lasts longer.
- **Test:** `a_download_waits_for_a_busy_validator_until_its_timeout`.
