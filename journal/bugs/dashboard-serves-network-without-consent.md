# The dashboard served payments to any machine that reached it

**Found by** a model that reviewed the documented limits.

**Symptom.** `--listen 0.0.0.0:7611` showed every payment without a login. On loopback it answered any `Host`, so a web page that points its name at 127.0.0.1 could read the API.

**Cause.** Only the guide warned.

**Fix.** Both need `--allow-remote`.

**Cost.** A deployment with another address, or behind a proxy that forwards `Host`, must add the option.

**Test.** `other_machines_are_served_only_with_consent`.
