# A bundle relabelled as format 2 could call a duplicate payable

- **Found by:** A review of the clients, by a model.
- **Symptom:** With its version changed and the proofs of paid jobs removed, a bundle verified and still said `payable`.
- **Cause:** Format 2 skips the lookup of paid jobs, but reported the state that an empty lookup gives.
- **Fix:** Formats 1 and 2 report such a job as `unexported`. Format 2 is refused if the genesis has protocol version 5, which release 0.4.0 cannot load.
- **Rejected:** Refusing format 2 on an upgraded chain. There release 0.4.0 exports the same records, and no header shows the protocol version.
- **Cost:** `evidence payments` of an old bundle never says `payable`. Like release 0.4.0, it calls an ambiguous job that a run has withheld `duplicate`.
- **Test:** `a_bundle_that_names_format_2_proves_no_job_payable`.
