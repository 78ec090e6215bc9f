# A validator kept a padded proof of a set change

- **Found by:** The validators tester, a model, in the fix of [last-genesis-validator](last-genesis-validator.md).
- **Symptom:** After a keyless upload, a validator served 294,962 bytes for a change of 1,403, which its peers drop as too large.
- **Cause:** A proof may start with ancestors of the certified header, and the verifier stored all of them.
- **Fix:** It stores only the certified header.
- **Test:** `a_client_follows_changes_in_order_and_rejects_former_validators`.
