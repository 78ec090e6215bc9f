# A data file was requested only from `validator_urls`

**Found by** the tester of clients' requests, a model.

**Symptom.** `evidence export` failed while the only configured validator lacked the data file, which three others held.

**Cause.** Only [shards](result-get-needs-configured-urls.md) had the fallback to each `rpc_url`.

**Fix.** Chunks use the same fallback.

**Cost.** An absent chunk is requested twice from the configured validators.

**Test.** `a_data_file_is_downloaded_although_the_configured_validator_lacks_it`.
