# Another event's retry hid a raised limit

- **Found by:** A model that tested the clients.
- **Symptom:** An export withheld 300.00 with status 0.
- **Cause:** Only a retry of the export's own event was known to repeat a limit.
- **Fix:** The current limit of the [policy's account](../policy-account.md) treats all events alike.
- **Test:** The payment model.
