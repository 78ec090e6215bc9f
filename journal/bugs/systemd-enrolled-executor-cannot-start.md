# An enrolled executor could not start under its systemd unit

**Found by** a model that tested the operator's tools.

**Symptom.** `cannot create .../etc/data: Read-only file system`, at every restart.

**Cause.** The generated configuration named `data/worker.key`, which did not follow `data_dir`.

**Fix.** `key_file` defaults to `worker.key` in `data_dir`, and the generated file omits it.

**Test.** `an_executor_never_enrols_a_revoked_key_and_drains_without_its_enroller` moves `data_dir`.
