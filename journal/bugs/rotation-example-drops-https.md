# The documented key rotation changed an https URL to http

**Found by** the tester of deployments, a model.

**Symptom.** After the rotation, requests to the validator's `rpc_url` failed, because it serves only HTTPS. Release 0.4.0 has it too.

**Cause.** The examples of the ceremony and of the rotation used different schemes.

**Fix.** Both use https.

**Cost.** None.

**Test.** `the_documented_rotation_keeps_the_url_of_the_ceremony`.
